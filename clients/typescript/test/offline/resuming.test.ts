// A payment whose answer was lost is sent again, and nodes reject it.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Bridge,
  type Confirmed,
  ExpiredError,
  type Fate,
  keyOf,
  Keys,
  MayHaveLandedError,
  newMnemonic,
  RejectedError,
  UnreachableError,
} from "../../src/index.ts";
import { indexer, SHOP, transfer } from "../ledger.ts";
import { byTheFounders, serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

async function unanswered(fate: () => Promise<Fate>, outcome: Confirmed | null = null) {
  const bridge = new Bridge({ ...vectors.parameters, quay_urls: [], keelchain_url: "" });
  const wallet = bridge.wallet(Keys.fromMnemonic(newMnemonic()));
  bridge.quay.nodes.ask = () => Promise.reject(new UnreachableError("no answer"));
  await assert.rejects(wallet.send(wallet.account, 5), UnreachableError);
  bridge.quay.nodes.ask = () => Promise.reject(new RejectedError("no"));
  Object.assign(bridge.quay, {
    refresh: async () => {},
    outcome: async () => outcome,
    fate,
  });
  return wallet;
}

test("a payment that may have landed in a dropped block is not called rejected", async () => {
  let fate: Fate = "nonceSpent";
  const wallet = await unanswered(async () => fate);
  const [request] = wallet.unanswered;
  const [outcome] = await wallet.resume();
  assert.ok(outcome instanceof MayHaveLandedError, String(outcome));
  await assert.rejects(wallet.submit(request!), MayHaveLandedError);
  await assert.rejects(wallet.send(wallet.account, 5), MayHaveLandedError);
  outcome.dismiss();
  fate = "open";
  await assert.rejects(wallet.send(wallet.account, 5), RejectedError, "a new one is signed");
});

test("one that expired unexecuted is said to have, and its payee can be paid at once", async () => {
  let fate: Fate = "neverExecuted";
  const wallet = await unanswered(async () => fate);
  assert.ok((await wallet.resume())[0] instanceof ExpiredError);
  assert.deepEqual(wallet.pending, []);
  fate = "open";
  await assert.rejects(wallet.send(wallet.account, 5), RejectedError, "a new one is signed");
});

test("one that Quay has forgotten is called neither paid nor unpaid", async () => {
  const wallet = await unanswered(async () => "forgotten");
  assert.ok((await wallet.resume())[0] instanceof MayHaveLandedError);
  await assert.rejects(wallet.send(wallet.account, 5), MayHaveLandedError);
});

test("it is confirmed if any node still proves its outcome", async () => {
  const confirmed = { id: "", height: 1, number: null };
  const wallet = await unanswered(async () => "nonceSpent", confirmed);
  assert.deepEqual([await wallet.resume(), wallet.pending], [[confirmed], []]);
});

test("it is rejected only once its nonce is shown to be unspent", async () => {
  let isDown = true;
  const wallet = await unanswered(async () => {
    if (isDown) throw new UnreachableError("no answer");
    return "open";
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
    fate: async () => "nonceSpent",
  });
  const error = await wallet.send(wallet.account, 5).catch((error) => error);
  assert.ok(error instanceof MayHaveLandedError, String(error));
  error.dismiss();
  bridge.quay.fate = async () => "open";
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
    fate: async () => "nonceSpent",
  });
  await assert.rejects(wallet.send(wallet.account, 5), MayHaveLandedError);

  const confirmed = { id: "", height: 1, number: 3 };
  bridge.quay.outcome = async () => confirmed;
  const withdrawing = { address: wallet.keys.address, amount: 5, feeMax: 5 };
  assert.deepEqual(await wallet.withdraw(withdrawing), [3], "another node proves its outcome");
});

test("a payment whose block every node has dropped is confirmed by an indexer's proof", async (context) => {
  const paid = transfer("3-1", 5);
  const index_urls = [await indexer(context, [paid])];
  const { quay, network } = new Bridge({
    ...vectors.parameters,
    quay_urls: [],
    index_urls,
    keelchain_url: "",
  });
  quay.fate = async () => "nonceSpent";
  const action = { transfer: { to: keyOf(SHOP, network), amount: 5 } };
  const { nonce, expiry_s, fee } = paid;
  const request = {
    account: keyOf(paid.from, network),
    nonce,
    expiry_s,
    fee,
    action,
    signature: "",
  };
  assert.deepEqual(await quay.settle(request), { id: paid.request, height: 3, number: null });
});

test("waiting for a final answer leaves a node that stands still", async () => {
  const bridge = new Bridge({ ...vectors.parameters, quay_urls: [], keelchain_url: "" });
  const wallet = bridge.wallet(Keys.fromMnemonic(newMnemonic()));
  let [fate, looks] = ["open", 0];
  Object.assign(bridge.quay, {
    refresh: async () => (fate = "neverExecuted"),
    fate: async () => (assert.ok(++looks < 4, "it asks one node for ever"), fate),
  });
  const request = wallet.sign({ transfer: { to: wallet.keys.accountKey, amount: 5 } });
  await assert.rejects(bridge.quay.settle(request), ExpiredError);
});

test("a payment is not dated by a clock that is far ahead of Quay's", async (context) => {
  const time_ms = Date.now() - 365 * 86_400_000;
  const head = byTheFounders(vectors.parameters.network.id, {
    ...vectors.heads.early.header,
    time_ms,
  });
  const quay_urls = [await serve(context, async () => ({ status: 200, json: head }))];
  const bridge = new Bridge({ ...vectors.parameters, quay_urls, keelchain_url: "" });
  const wallet = bridge.wallet(Keys.fromMnemonic(newMnemonic()));
  bridge.quay.submit = () => Promise.reject(new UnreachableError("no answer"));
  await assert.rejects(wallet.send(wallet.account, 5), UnreachableError);
  assert.ok(wallet.unanswered[0]!.expiry_s < time_ms / 1000 + 3_600);
});
