// Payments that wait in the mempool with too low a fee.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Bridge, Quay, UnreachableError } from "../../src/index.ts";
import { announcementOf, depositOutput } from "../../src/keelchain/scripts.ts";
import { keys, node, params, shop } from "../keelchain.ts";
import { vectors } from "../vectors.ts";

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

test("a payment from an unmined cancellation pays for both, and is sped up or given up", async (context) => {
  for (const givesUp of [false, true]) {
    const { wallet, bridge, chain } = await node(context);
    const rate = () => bridge().keelchain.feeRatePaidBy(chain.mempool.at(-1)!.txid);
    await wallet().giveUp({
      txid: txidIn(await wallet().pay(shop, await wallet().paymentMax(shop))),
    });
    chain.estimate = { feerate: 0.0008 };
    const txid = txidIn(await wallet().pay(shop, 1e7));
    assert.equal(await rate(), 80_000);
    chain.estimate = { feerate: 0.002 };
    assert.deepEqual(
      (await wallet().sent()).map((it) => it.isFeeTooLow),
      [true, false],
    );
    await (givesUp ? wallet().giveUp({ txid }) : wallet().speedUp(txid));
    assert((await rate()) >= 200_000);
    chain.mine();
    chain.mineKept(chain.seen);
    assert.deepEqual([chain.paidTo(shop), await wallet().dropped()], [givesUp ? [] : [1e7], []]);
  }
});

test("a cancellation that is stuck gets a higher fee when its payment is given up again", async (context) => {
  const { wallet, chain } = await node(context);
  const payment = { txid: txidIn(await wallet().pay(shop, 1e8)) };
  await wallet().giveUp(payment);
  assert.equal(await wallet().giveUp(payment), null);
  chain.estimate = { feerate: 0.0008 };
  assert.equal((await wallet().sent())[0]!.isFeeTooLow, true);
  const feeMax = await wallet().giveUpFee(payment);
  await wallet().giveUp(payment, { feeMax });
  const { isFeeTooLow, cancellationFee } = (await wallet().sent())[0]!;
  assert.deepEqual(
    [isFeeTooLow, cancellationFee, chain.mempool.map((it) => chain.feeOf(it))],
    [false, 8_880, [8_880]],
  );
  chain.mine();
  assert.deepEqual(await wallet().dropped(), []);
});

test("change behind a stuck payment is not promised for the next block", async (context) => {
  const { wallet, chain } = await node(context, [3e8]);
  await wallet().pay(shop, 1e8);
  chain.estimate = { feerate: 0.0008 };
  await assert.rejects(wallet().pay(shop, 1e8), /behind a payment whose fee is too low/);
});

const deposits = depositOutput(announcementOf(vectors.parameters.roster, params), params, keys);

test("while Quay is down a stuck deposit is given up, unless a block has had it", async (context) => {
  context.mock.method(Quay.prototype, "refresh", () =>
    Promise.reject(new UnreachableError("down")),
  );
  for (const wasMined of [false, true]) {
    const { wallet, chain } = await node(context);
    const deposit = { txid: txidIn(await wallet().pay(deposits.address, 1e8)) };
    if (wasMined) {
      chain.mine();
      await wallet().sent();
      chain.mempool = chain.blocks.pop()!;
      await assert.rejects(wallet().giveUp(deposit), UnreachableError);
    } else assert.ok(await wallet().giveUp(deposit));
  }
});

test("a dropped deposit that a lender has advanced says what it holds", async (context) => {
  const { wallet, chain } = await node(context);
  context.mock.method(Quay.prototype, "refresh", async () => {});
  context.mock.method(Quay.prototype, "get", async () => ({ advance: { paid: 1e8 } }));
  await wallet().pay(deposits.address, 1e8);
  chain.mine();
  chain.reorg(1);
  assert.equal((await wallet().dropped())[0]!.reservedValue, 3e8);
});

test("a payment that another copy has given up names that cancellation, and frees the next", async (context) => {
  const { wallet, bridge, chain } = await node(context, [3e8]);
  const payment = { txid: txidIn(await wallet().pay(shop, 1e8)) };
  const txid = await new Bridge(bridge().published).wallet(keys).giveUp(payment);
  const [dropped] = await wallet().dropped();
  assert.deepEqual(dropped!.rival, { txid, isCancellation: true });
  await assert.rejects(wallet().sendAgain(dropped!), /has spent that payment's coins/);
  await wallet().giveUp(payment, { feeMax: 0 });
  await wallet().pay(shop, 2e8);
  assert.deepEqual(chain.mempool.at(-1)!.coins, [`${txid}:0`]);
});
