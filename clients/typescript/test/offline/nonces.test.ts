// Payments to one payee that are under way together, on a Quay whose nodes keep what they reject.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Bridge, Keys, newMnemonic, RejectedError, type SignedRequest } from "../../src/index.ts";
import { MayHaveLandedError } from "../../src/errors.ts";
import { requestId } from "../../src/quay/requests.ts";
import { SHOP } from "../ledger.ts";
import { vectors } from "../vectors.ts";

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
  const expired = new Set<number>();
  const expireAll = () => kept.splice(0).forEach(({ nonce }) => expired.add(nonce));
  bridge.quay.fate = async ({ nonce }) =>
    landed.has(nonce) ? "nonceSpent" : expired.has(nonce) ? "neverExecuted" : "open";
  bridge.quay.submit = async (request: SignedRequest) => {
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
  return { quay, send, expireAll, wallet, kept, bridge };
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

test("one that could stand for either of two rejected payments waits until they expire", async () => {
  const { quay, send, expireAll, kept } = keeper();
  await Promise.all([send(6), send(7)]);
  quay.most = 5;
  assert.deepEqual([await send(5), kept.length], [false, 2]);
  expireAll();
  assert.ok(await send(5));
  assert.deepEqual(quay.landAll(), ["5"]);
});

test("a rejected request that is dated a year ahead holds up only its payee, until dismissed", async () => {
  const { quay, wallet, kept } = keeper();
  const inAYear = Math.ceil(Date.now() / 1000) + 365 * 86_400;
  const transfer = { to: wallet.keys.accountKey, amount: 5 };
  await assert.rejects(wallet.submit(wallet.sign({ transfer }, undefined, inAYear)), RejectedError);
  await assert.rejects(wallet.send(SHOP, 5), RejectedError);
  assert.ok(kept[1]!.expiry_s < inAYear, "the wrong date was handed on");
  quay.most = 5;
  const error = await wallet.send(wallet.account, 5).catch((error) => error);
  assert.equal(error.name, "MayHaveLandedError");
  error.dismiss();
  await wallet.send(wallet.account, 5);
});

test("two wallets that start together never sign with the same nonce", (t) => {
  t.mock.timers.enable({ apis: ["Date"], now: 1_800_000_000_000 });
  const bridge = new Bridge({ ...vectors.parameters, quay_urls: [], keelchain_url: "" });
  const keys = Keys.fromMnemonic(newMnemonic());
  const action = { transfer: { to: keys.accountKey, amount: 1 } };
  const firsts = Array.from({ length: 50 }, () => bridge.wallet(keys).sign(action).nonce);
  firsts.sort((one, other) => one - other);
  assert.ok(firsts.slice(1).every((nonce, nth) => nonce - firsts[nth]! > 1_001));
  assert.ok(firsts.every((nonce) => Number.isSafeInteger(nonce + 2 ** 51)));
});

test("every error about a payment in doubt names each request that may have made it", async () => {
  const { wallet, send, kept, bridge } = keeper();
  await send(5);
  bridge.quay.submit = async (request: SignedRequest) => {
    kept.push(request);
    throw new MayHaveLandedError(() => {});
  };
  const fail = () => wallet.send(wallet.account, 6).catch((error) => error);
  const first = await fail();
  bridge.quay.fate = async () => "nonceSpent";
  const later = await fail();
  const ids = kept.map(requestId);
  assert.equal(new Set(ids).size, 2);
  assert.ok(later instanceof MayHaveLandedError);
  assert.deepEqual([first.requests, later.requests], [ids, ids]);
});
