// A Keelchain node that takes a payment, and whose answer never says so.

import assert from "node:assert/strict";
import { test } from "node:test";
import { KeelchainError, MayHaveLandedError, scriptHexOf } from "../../src/index.ts";
import { type Chain, keys, node, params, shop } from "../keelchain.ts";
import type { Answer } from "../liar.ts";
import { vectors } from "../vectors.ts";

const REFUSAL = { status: 200, json: { error: { code: -26, message: "try again" } } };

/** The node takes the next payment, and gives `answer`. A lost one is asked for twice. */
function answerOnce(chain: Chain, answer: Answer | null): void {
  chain.meddle = (method, carryOut) => {
    if (method !== "sendrawtransaction") return;
    const loseAgain = () => ((chain.meddle = () => undefined), null);
    chain.meddle = answer === null ? loseAgain : () => undefined;
    return (carryOut(), answer);
  };
}

const sent = (chain: Chain) => chain.seen.map((it) => it.coins);

for (const [how, answer] of [
  ["lost", null],
  ["a false refusal", REFUSAL],
] as const) {
  test(`a payment whose answer was ${how} is not made twice by trying again`, async (context) => {
    const { wallet, chain, first, second } = await node(context, [2.5e8, 2e8]);
    answerOnce(chain, answer);
    await assert.rejects(wallet().pay(shop, 1e8), KeelchainError);
    chain.mine();
    await assert.rejects(wallet().paymentPsbt(shop, 1e8), MayHaveLandedError);
    chain.mine(2 * params.burial_blocks);
    const again = wallet().pay(shop, 1e8);
    await assert.rejects(again, MayHaveLandedError);
    assert.deepEqual(sent(chain), [[first]]);

    await again.catch((error) => error.dismiss());
    await wallet().pay(shop, 1e8);
    assert.deepEqual(sent(chain), [[first], [second]]);
  });
}

test("a second try spends a coin of the first, so only one can be mined", async (context) => {
  const { wallet, chain, first } = await node(context);
  answerOnce(chain, null);
  await assert.rejects(wallet().pay(shop, 1e8), KeelchainError);
  chain.mempool = [];
  const larger = `${chain.give([9e8]).txid}:0`;
  await wallet().pay(shop, 1e8);
  chain.mine();
  await wallet().dropped();
  chain.mine(params.burial_blocks);
  await wallet().pay(shop, 1e8);
  assert.deepEqual(sent(chain), [[first], [first], [larger]]);
});

test("a payment that failed is not said to have landed because another spent its coin", async (context) => {
  const { wallet, chain } = await node(context);
  chain.meddle = (method) => (method === "sendrawtransaction" ? REFUSAL : undefined);
  await assert.rejects(wallet().pay(shop, 1e8), KeelchainError);
  chain.meddle = () => undefined;
  await wallet().pay(keys.address, 1e8);
  await wallet().pay(shop, 1e8);
});

test("an amount that nodes wouldn't relay is refused with the least that they would", async (context) => {
  const { wallet, chain } = await node(context);
  await assert.rejects(wallet().pay(shop, 100), /the least .* is 0\.0000033 coins/);
  const keyHash = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
  await assert.rejects(wallet().pay(keyHash, 293), /0\.00000294/);
  assert.deepEqual(sent(chain), []);
  await wallet().pay(shop, 330);
});

test("payments that are under way together spend different coins", async (context) => {
  const { wallet, chain, first, second } = await node(context);
  const larger = `${chain.give([9e8]).txid}:0`;
  const [one, other] = [wallet(), wallet()];
  const tooLarge = assert.rejects(one.pay(shop, 99e8), /too little/);
  await Promise.all([tooLarge, one.pay(shop, 1e8), one.pay(shop, 1e8), other.pay(shop, 1e8)]);
  assert.deepEqual(sent(chain), [[larger], [first], [second]]);
});

test("a wallet whose change isn't mined yet says to wait for it", async (context) => {
  const { wallet } = await node(context, [3e8]);
  await wallet().pay(shop, 1e8);
  await assert.rejects(wallet().pay(shop, 1e8), /Wait for the next block, which brings 1\.9999846/);
});

test("a payment that an abandoned wallet made is not made again unawares", async (context) => {
  const { wallet, chain, first, second } = await node(context);
  const left = wallet();
  const paying = left.pay(shop, 1e8);
  left.abandon();
  await paying;
  await left.paymentFee(shop, 1e8).catch((error) => error.dismiss());
  const again = wallet().pay(shop, 1e8);
  await assert.rejects(again, MayHaveLandedError);
  assert.deepEqual(sent(chain), [[first]]);

  await again.catch((error) => error.dismiss());
  await wallet().pay(shop, 1e8);
  assert.deepEqual(sent(chain), [[first], [second]]);
});

test("a doubt that the first release stored still keeps its payee from being paid twice", async (context) => {
  const { wallet, chain, storage, first, second } = await node(context);
  const key = `ferrybridge/${vectors.parameters.network.id}/doubted/${keys.refundKey}`;
  const doubt = (coin: string) => storage.setItem(key, `{"${scriptHexOf(shop)}":["${coin}"]}`);
  doubt(second);
  await wallet().pay(shop, 1e8);
  assert.deepEqual(sent(chain), [[second]]);

  doubt(first);
  chain.mineKept([{ txid: "44".repeat(32), raw: "", coins: [first], outputs: [] }]);
  await wallet().sendAgain((await wallet().dropped())[0]!);
  await assert.rejects(wallet().pay(shop, 1e8), MayHaveLandedError);
});

test("a balance has its change once, whenever a payment and a block come", async (context) => {
  for (let paidAt = 0; paidAt < 5; paidAt++) {
    for (let minedAt = paidAt; minedAt < 6; minedAt++) {
      const { wallet, chain } = await node(context, [3e8]);
      await wallet().pay(shop, 1e8);
      const payment = chain.mempool.pop()!;
      let calls = 0;
      chain.meddle = () => {
        if (calls === paidAt) chain.mempool.push(payment);
        if (calls++ === minedAt) chain.mine();
        return undefined;
      };
      const { balance, arriving } = await wallet().keelchainHoldings();
      assert([3e8, 2e8 - 1_540].includes(balance + arriving), `${paidAt} ${minedAt}`);
    }
  }
});
