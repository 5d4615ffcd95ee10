// Payments that wait in the mempool with too low a fee.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Bridge } from "../../src/index.ts";
import { keys, node, params, shop } from "../keelchain.ts";

const txidIn = (outpoint: string) => outpoint.split(":")[0]!;

test("a payment of all the coins is sped up out of its amount", async (context) => {
  const { wallet, chain } = await node(context);
  const all = await wallet().paymentMax(shop);
  const txid = txidIn(await wallet().pay(shop, all));
  chain.estimate = { feerate: 0.0008 };
  await assert.rejects(wallet().speedUp(txid), /nothing left/);
  await assert.rejects(wallet().speedUp(txid, { amountMin: all - 1 }), /nothing left/);
  const feeMax = await wallet().speedUpFee(txid, { amountMin: 1e8 });
  await wallet().speedUp(txid, { amountMin: 1e8, feeMax });
  chain.mine();
  assert.deepEqual([chain.paidTo(shop), await wallet().dropped()], [[5e8 - feeMax], []]);
});

test("a restored wallet speeds up a payment that waits", async (context) => {
  const { wallet, bridge, chain } = await node(context);
  const txid = txidIn(await wallet().pay(shop, 1e8));
  chain.estimate = { feerate: 0.0008 };
  await new Bridge(bridge().published).wallet(keys).speedUp(txid);
  assert.equal(chain.feeOf(chain.mempool[0]!), 8 * 1_540);
  chain.mine();
  assert.deepEqual([chain.paidTo(shop), await wallet().dropped()], [[1e8], []]);
});

test("a payment that waits can be given up, and one that is mined can't", async (context) => {
  const { wallet, chain } = await node(context);
  const mined = { txid: txidIn(await wallet().pay(shop, 1e8)) };
  chain.mine();
  await assert.rejects(wallet().giveUp(mined));
  const before = await wallet().keelchainBalance();
  const stuck = { txid: txidIn(await wallet().pay(shop, await wallet().paymentMax(shop))) };
  const feeMax = await wallet().giveUpFee(stuck);
  await wallet().giveUp(stuck, { feeMax });
  chain.mine();
  assert.deepEqual(
    [chain.paidTo(shop), await wallet().keelchainBalance()],
    [[1e8], before - feeMax],
  );
});

test("each payment is listed as it stands, and stays listed once it is settled", async (context) => {
  const { wallet, chain } = await node(context);
  const states = async () => (await wallet().sent()).map((it) => it.state).join();
  await wallet().speedUp(txidIn(await wallet().pay(shop, 1e8)));
  assert.equal(await states(), "waiting");
  chain.mempool = [];
  assert.equal(await states(), "dropped");
  await wallet().giveUp((await wallet().dropped())[0]!);
  await wallet().pay(shop, 1e8);
  chain.mine();
  assert.equal(await states(), "mined,giving_up");
  chain.mine(params.burial_blocks);
  assert.equal(await states(), "buried,given_up");
});
