// A payment whose answer was lost is sent again, and nodes reject it.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Bridge,
  type Confirmed,
  Keys,
  MayHaveLandedError,
  newMnemonic,
  RejectedError,
  UnreachableError,
} from "../../src/index.ts";
import { serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

async function unanswered(isSpent: () => Promise<boolean>, outcome: Confirmed | null = null) {
  const bridge = new Bridge({ ...vectors.parameters, quay_urls: [], keelchain_url: "" });
  const wallet = bridge.wallet(Keys.fromMnemonic(newMnemonic()));
  bridge.quay.submit = () => Promise.reject(new UnreachableError("no answer"));
  await assert.rejects(wallet.send(wallet.account, 5), UnreachableError);
  Object.assign(bridge.quay, {
    submit: () => Promise.reject(new RejectedError("no")),
    refresh: async () => {},
    outcome: async () => outcome,
    isSpent,
  });
  return wallet;
}

test("a payment that may have landed in a dropped block is not called rejected", async () => {
  let isSpent = true;
  const wallet = await unanswered(async () => isSpent);
  const [request] = wallet.unanswered;
  const [outcome] = await wallet.resume();
  assert.ok(outcome instanceof MayHaveLandedError, String(outcome));
  await assert.rejects(wallet.submit(request!), MayHaveLandedError);
  await assert.rejects(wallet.send(wallet.account, 5), MayHaveLandedError);
  outcome.dismiss();
  isSpent = false;
  await assert.rejects(wallet.send(wallet.account, 5), RejectedError, "a new one is signed");
});

test("it is confirmed if any node still proves its outcome", async () => {
  const confirmed = { id: "", height: 1, number: null };
  const wallet = await unanswered(async () => true, confirmed);
  assert.deepEqual([await wallet.resume(), wallet.pending], [[confirmed], []]);
});

test("it is rejected only once its nonce is shown to be unspent", async () => {
  let isDown = true;
  const wallet = await unanswered(async () => {
    if (isDown) throw new UnreachableError("no answer");
    return false;
  });
  assert.ok((await wallet.resume())[0] instanceof UnreachableError);
  isDown = false;
  assert.ok((await wallet.resume())[0] instanceof RejectedError);
  assert.deepEqual(wallet.pending, []);
});

test("a send that loses an answer and is then told no is not called rejected", async (context) => {
  let calls = 0;
  const no = { status: 422, json: { message: "the nonce is spent" } };
  const url = await serve(context, async () => (calls++ === 0 ? null : no));
  const bridge = new Bridge({ ...vectors.parameters, quay_urls: [url], keelchain_url: "" });
  const wallet = bridge.wallet(Keys.fromMnemonic(newMnemonic()));
  Object.assign(bridge.quay, {
    refresh: async () => {},
    outcome: async () => null,
    isSpent: async () => true,
  });
  const error = await wallet.send(wallet.account, 5).catch((error) => error);
  assert.ok(error instanceof MayHaveLandedError, String(error));
  error.dismiss();
  bridge.quay.isSpent = async () => false;
  await assert.rejects(wallet.send(wallet.account, 5), RejectedError, "its nonce is unspent");
});

test("nor is a first attempt that lands in a block that its node skips", async (context) => {
  const no = { status: 422, json: { message: "the nonce is spent" } };
  const url = await serve(context, async () => no);
  const bridge = new Bridge({ ...vectors.parameters, quay_urls: [url], keelchain_url: "" });
  const wallet = bridge.wallet(Keys.fromMnemonic(newMnemonic()));
  Object.assign(bridge.quay, {
    refresh: async () => {},
    outcome: async () => null,
    isSpent: async () => true,
  });
  await assert.rejects(wallet.send(wallet.account, 5), MayHaveLandedError);

  const confirmed = { id: "", height: 1, number: 3 };
  bridge.quay.outcome = async () => confirmed;
  const withdrawing = { address: wallet.keys.address, amount: 5, feeMax: 5 };
  assert.deepEqual(await wallet.withdraw(withdrawing), [3], "another node proves its outcome");
});
