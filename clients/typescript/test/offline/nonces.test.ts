// Payments to one payee that are under way together, on a Quay whose nodes keep what they reject.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Bridge,
  Keys,
  MayHaveLandedError,
  newMnemonic,
  RejectedError,
  requestId,
  type SignedRequest,
} from "../../src/index.ts";
import { vectors } from "../vectors.ts";

/** Nodes that are up, and that prove no old outcome. */
const forgetful = { refresh: async () => {}, outcome: async () => null };

/** It rejects a transfer of more than `most`. `landAll` then lands whichever of those it still can. */
function keeper() {
  const bridge = new Bridge({ ...vectors.parameters, quay_urls: [], keelchain_url: "" });
  const [landed, kept] = [new Map<number, string>(), [] as SignedRequest[]];
  const termsOf = ({ action }: SignedRequest) =>
    "transfer" in action ? action.transfer : assert.fail();
  const land = (request: SignedRequest) => {
    const { amount, memo } = termsOf(request);
    if (!landed.has(request.nonce)) landed.set(request.nonce, `${amount}${memo}`);
  };
  const quay = { most: 0, landAll: () => (kept.forEach(land), [...landed.values()].sort()) };
  Object.assign(bridge.quay, forgetful);
  bridge.quay.isSpent = async (_, nonce) => landed.has(nonce);
  bridge.quay.submit = async (request) => {
    await new Promise(setImmediate);
    if (termsOf(request).amount > quay.most || landed.has(request.nonce)) {
      kept.push(request);
      throw new RejectedError("no");
    }
    land(request);
    return { id: "", height: 1, number: null };
  };
  const wallet = bridge.wallet(Keys.fromMnemonic(newMnemonic()));
  const send = (amount: number, memo = "") =>
    wallet.send(wallet.account, amount, memo).then(Boolean, () => false);
  return { quay, send };
}

test("of two rejected payments to one payee, each is tried again under its own nonce", async () => {
  const byAmount = keeper();
  await Promise.all([byAmount.send(5), byAmount.send(7)]);
  byAmount.quay.most = 7;
  assert.ok(await byAmount.send(7));
  assert.deepEqual(byAmount.quay.landAll(), ["5", "7"]);

  const byMemo = keeper();
  await Promise.all([byMemo.send(5, "a"), byMemo.send(5, "b")]);
  byMemo.quay.most = 5;
  assert.ok(await byMemo.send(5, "b"));
  assert.deepEqual(byMemo.quay.landAll(), ["5a", "5b"]);
});

test("a second try keeps its nonce though another payment to that payee has taken it too", async () => {
  const { quay, send } = keeper();
  await send(5);
  quay.most = 5;
  assert.deepEqual(await Promise.all([send(7), send(5)]), [false, true]);
  assert.deepEqual(quay.landAll(), ["5"]);
});

test("a payment whose amount was mended still takes the rejected one's nonce", async () => {
  const { quay, send } = keeper();
  await send(7);
  quay.most = 5;
  assert.ok(await send(5));
  assert.deepEqual(quay.landAll(), ["5"]);
});

/** A Quay that gives a request its first outcome again, and has spent all nonces under `closed`. */
function sharedAccount() {
  const [landed, keys] = [new Map<number, string>(), Keys.fromMnemonic(newMnemonic())];
  const quay = { landed, closed: 0 };
  const wallet = () => {
    const bridge = new Bridge({ ...vectors.parameters, quay_urls: [], keelchain_url: "" });
    Object.assign(bridge.quay, forgetful);
    bridge.quay.isSpent = async (_, nonce) => landed.has(nonce) || nonce < quay.closed;
    bridge.quay.submit = async (request) => {
      const [id, { nonce }] = [requestId(request), request];
      if (nonce < quay.closed || (landed.get(nonce) ?? id) !== id) throw new RejectedError("spent");
      landed.set(nonce, id);
      return { id, height: 1, number: null };
    };
    return bridge.wallet(keys);
  };
  return { quay, wallet };
}

/** Whether a payment was confirmed. Its owner has looked at the balance, if asked to. */
function pays(wallet: ReturnType<Bridge["wallet"]>): Promise<boolean> {
  return wallet.send(wallet.account, 1).then(Boolean, (error) => {
    if (error instanceof MayHaveLandedError) error.dismiss();
    return false;
  });
}

test("two wallets that start together are told of no payment that wasn't made", async (t) => {
  t.mock.timers.enable({ apis: ["Date"], now: 1_800_000_000_000 });
  const { quay, wallet } = sharedAccount();
  const both = [wallet(), wallet()];
  let confirmed = 0;
  for (let round = 0; round < 1_001; round++) {
    for (const each of both) {
      t.mock.timers.tick(2);
      confirmed += Number(await pays(each));
    }
  }
  assert.equal(confirmed, quay.landed.size);
  assert.ok(confirmed > 1_990, `${confirmed}`);
});

test("only a nonce in the lowest of very many runs may have lapsed", async () => {
  const { quay } = new Bridge({ ...vectors.parameters, quay_urls: [], keelchain_url: "" });
  const lapsed = (runs: number, nonce: number) => {
    const run = (_: unknown, nth: number) => ({ first: nth * 10, last: nth * 10 + 5 });
    quay.get = async () => ({ spentNonces: Array.from({ length: runs }, run) }) as never;
    return quay.mayHaveLapsed("00".repeat(32), nonce);
  };
  assert.ok(await lapsed(2_048, 3));
  assert.ok(!(await lapsed(2_048, 13)) && !(await lapsed(3, 3)));
});

test("a kept wallet pays again after other programs have closed its gap", async (t) => {
  t.mock.timers.enable({ apis: ["Date"], now: 1_800_000_000_000 });
  const { quay, wallet } = sharedAccount();
  const kept = wallet();
  assert.ok(await pays(kept));
  t.mock.timers.tick(60_000);
  quay.closed = Date.now() * 1000;
  assert.ok([await pays(kept), await pays(kept), await pays(kept)].includes(true));
});
