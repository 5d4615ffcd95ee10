// A Keelchain node that takes a payment, and whose answer never says so.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { hex } from "@scure/base";
import { RawTx } from "@scure/btc-signer";
import { Bridge, KeelchainError, Keys, MayHaveLandedError, newMnemonic } from "../../src/index.ts";
import { memoryStorage } from "../../src/storage.ts";
import { type Answer, serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

const keys = Keys.fromMnemonic(newMnemonic());
const shop = Keys.fromMnemonic(newMnemonic()).address;
const [FIRST, SECOND, LARGER] = ["01".padEnd(64, "1"), "22".repeat(32), "33".repeat(32)];
const REFUSAL = { status: 200, json: { error: { code: -26, message: "try again" } } };
/** A node that answers so also shows the coins of what it has taken as spent. */
const TAKEN = { status: 200, json: { result: "44".repeat(32) } };

/** `sent` has the coins of each payment. `wallet` makes a new one on the same storage. */
async function node(context: TestContext, firstAnswer: Answer | null) {
  const coin = (txid: string, amount: number) => ({ txid, vout: 0, amount, height: 1 });
  const [coins, sent] = [[coin(FIRST, 3), coin(SECOND, 2)], [] as string[][]];
  const isMined = (txid: string) => !coins.some((it) => it.txid === txid);
  const spenderOf = ({ txid }: { txid: string }) =>
    isMined(txid) || (firstAnswer === TAKEN && sent.flat().includes(txid))
      ? { spendingtxid: "44".repeat(32) }
      : {};
  const keelchain_url = await serve(context, async ({ body }) => {
    const { method, params } = JSON.parse(body);
    const answer = (result: unknown) => ({ status: 200, json: { result } });
    if (method === "scantxoutset") return answer({ height: 1, unspents: coins });
    if (method === "gettxspendingprevout") return answer(params[0].map(spenderOf));
    if (method === "estimatesmartfee") return answer({ feerate: 0.0001 });
    sent.push(RawTx.decode(hex.decode(params[0])).inputs.map((it) => hex.encode(it.txid)));
    return sent.length === 1 ? firstAnswer : answer("44".repeat(32));
  });
  const [published, storage] = [{ ...vectors.parameters, quay_urls: [] }, memoryStorage()];
  const wallet = () => new Bridge({ ...published, keelchain_url }, { storage }).wallet(keys);
  return { wallet, sent, mine: () => coins.shift(), receive: () => coins.push(coin(LARGER, 9)) };
}

for (const [how, answer] of [
  ["lost", null],
  ["a false refusal", REFUSAL],
] as const) {
  test(`a payment whose answer was ${how} is not made twice by trying again`, async (context) => {
    const { wallet, sent, mine } = await node(context, answer);
    await assert.rejects(wallet().pay(shop, 1e8), KeelchainError);
    mine();
    await assert.rejects(wallet().paymentPsbt(shop, 1e8), MayHaveLandedError);
    const again = wallet().pay(shop, 1e8);
    await assert.rejects(again, MayHaveLandedError);
    assert.deepEqual(sent, [[FIRST]]);

    await again.catch((error) => error.dismiss());
    await wallet().pay(shop, 1e8);
    assert.deepEqual(sent, [[FIRST], [SECOND]]);
  });
}

test("a second try spends a coin of the first, so only one can be mined", async (context) => {
  const { wallet, sent, mine, receive } = await node(context, null);
  await assert.rejects(wallet().pay(shop, 1e8), KeelchainError);
  receive();
  await wallet().pay(shop, 1e8);
  mine();
  await wallet().pay(shop, 1e8);
  assert.deepEqual(sent, [[FIRST], [FIRST], [LARGER]]);
});

test("payments that are under way together spend different coins", async (context) => {
  const { wallet, sent, receive } = await node(context, TAKEN);
  receive();
  const [one, other] = [wallet(), wallet()];
  const tooLarge = assert.rejects(one.pay(shop, 99e8), /too little/);
  await Promise.all([tooLarge, one.pay(shop, 1e8), one.pay(shop, 1e8), other.pay(shop, 1e8)]);
  assert.deepEqual(sent, [[LARGER], [FIRST], [SECOND]]);
});

test("a payment that an abandoned wallet made is not made again unawares", async (context) => {
  const { wallet, sent } = await node(context, TAKEN);
  const left = wallet();
  const paying = left.pay(shop, 1e8);
  left.abandon();
  await paying;
  await left.paymentFee(shop, 1e8).catch((error) => error.dismiss());
  const again = wallet().pay(shop, 1e8);
  await assert.rejects(again, MayHaveLandedError);
  assert.deepEqual(sent, [[FIRST]]);

  await again.catch((error) => error.dismiss());
  await wallet().pay(shop, 1e8);
  assert.deepEqual(sent, [[FIRST], [SECOND]]);
});
