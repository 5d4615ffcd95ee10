// Payments with keys, from programs that remember nothing.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Bridge,
  KeyUsedError,
  parseCoins,
  RejectedError,
  type SignedRequest,
} from "../../src/index.ts";
import { bridge, depositor, published, strangersAccount } from "../devnet.ts";
import { forward, serve } from "../liar.ts";

const { wallet } = await depositor(parseCoins("1"));
const anew = () => new Bridge(published, { timeoutMs: 60_000 }).wallet(wallet.keys);

async function balanceOf(account: string): Promise<number> {
  await bridge.quay.refresh();
  return bridge.balance(account);
}

test("programs that share no storage pay a key once, and are all told of that payment", async () => {
  const [shop, key] = [strangersAccount(), "Rechnung Nº 7"];
  assert.equal((await wallet.keyStanding(key)).is, "unpaid");
  const pay = () => anew().send(shop, 1_000, "seven", { key });
  const told = [...(await Promise.all([pay(), pay(), pay()])), await pay()];
  assert.deepEqual(told, Array(4).fill(told[0]));
  assert.equal(await balanceOf(shop), 1_000);
  await assert.rejects(anew().send(shop, 1_001, "seven", { key }), KeyUsedError);
  await assert.rejects(anew().send(shop, 1_000, "eight", { key }), KeyUsedError);
  assert.equal((await anew().closeKey(key)).is, "paid");
  assert.equal((await bridge.history.payments(shop).next()).value?.request, told[0]!.id);
});

test("a withdrawal that is asked for again under its key has the same ids", async () => {
  const withdrawing = { address: wallet.keys.address, amount: 1e6, feeMax: 1e6, key: "payout" };
  const ids = await anew().withdraw(withdrawing);
  assert.deepEqual(await anew().withdraw({ ...withdrawing, feeMax: 2e6 }), ids);
  await bridge.quay.refresh();
  assert.deepEqual(
    (await wallet.withdrawals()).items.map((it) => it.id),
    ids,
  );
});

test("a request that a node held back can't land once its key is paid or closed", async (context) => {
  const [shop, held] = [strangersAccount(), new Map<string, SignedRequest>()];
  const holder = await serve(context, async (call) => {
    if (call.url.pathname !== "/v1/requests") return forward(published.quay_urls[0]!, call);
    held.set(call.body, JSON.parse(call.body));
    return { status: 422, json: { code: "rejected", message: "no" } };
  });
  const cheated = new Bridge({ ...published, quay_urls: [holder] }).wallet(wallet.keys);
  for (const key of ["paid", "closed"])
    await assert.rejects(cheated.send(shop, 1_000, "", { key }), RejectedError);
  await anew().send(shop, 1_000, "", { key: "paid" });
  assert.deepEqual(await anew().closeKey("closed"), { is: "closed" });
  await assert.rejects(anew().send(shop, 1_000, "", { key: "closed" }), KeyUsedError);
  assert.equal(held.size, 2);
  for (const request of held.values())
    await assert.rejects(bridge.quay.submit(request), RejectedError);
  assert.equal(await balanceOf(shop), 1_000);
});

test("a number with leading zeros is the same key", async () => {
  await wallet.closeKey("101");
  assert.equal((await wallet.keyStanding("00101")).is, "closed");
});

test("a withdrawal that is signed now and sent later uses its key", async () => {
  const withdrawing = { address: wallet.keys.address, amount: 1e6, feeMax: 1e5, key: "later" };
  const { number } = await wallet.submit(wallet.signWithdrawal(withdrawing));
  assert.deepEqual(await wallet.withdraw(withdrawing), [number]);
});
