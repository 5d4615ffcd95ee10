// A Keelchain node that takes payments, and can lose its mempool or a block. Miners keep it all.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { FerryError, MayHaveLandedError, Quay, type Wallet } from "../../src/index.ts";
import { finalized } from "../../src/keelchain/psbts.ts";
import { announcementOf, depositOutput } from "../../src/keelchain/scripts.ts";
import { type Chain, keys, node, params, shop, signedElsewhere } from "../keelchain.ts";
import { vectors } from "../vectors.ts";

const DROPPED = { name: "DroppedError" };

async function giveUpAll(wallet: Wallet): Promise<void> {
  for (const payment of await wallet.dropped()) await wallet.giveUp(payment);
}

/** Whether any miner, starting from the first `height` blocks, could mine both payments. */
function canBothBeMined(chain: Chain, height: number, outpoints: string[]): boolean {
  const needed = new Set(outpoints.map((it) => it.split(":")[0]));
  for (const tx of chain.seen.toReversed())
    if (needed.has(tx.txid)) tx.coins.forEach((it) => needed.add(it.split(":")[0]));
  const { blocks, mempool } = chain;
  chain.blocks = blocks.map((it, at) => it.filter((tx) => at < height || tx.coins.length === 0));
  chain.mineKept(chain.seen.filter((it) => needed.has(it.txid)));
  const mined = chain.blocks.flat().map((it) => `${it.txid}:0`);
  Object.assign(chain, { blocks, mempool });
  return outpoints.every((it) => mined.includes(it));
}

test("two payments that are both meant can both be mined, so the check can tell", async (context) => {
  const { wallet, chain } = await node(context);
  assert(canBothBeMined(chain, 1, [await wallet().pay(shop, 1e8), await wallet().pay(shop, 1e8)]));
});

test("a dropped payment is neither cancelled by the next nor taken for it", async (context) => {
  const { wallet, chain } = await node(context);
  const first = await wallet().pay(shop, 1e8);
  chain.mempool = [];
  await assert.rejects(wallet().pay(shop, 1e8), DROPPED);
  await assert.rejects(wallet().pay(keys.address, 2e8), DROPPED);

  for (const payment of await wallet().dropped()) await wallet().sendAgain(payment);
  const second = await wallet().pay(shop, 1e8);
  assert.deepEqual(
    chain.mempool.map((it) => `${it.txid}:0`),
    [first, second],
  );
});

test("a payment whose coin another program spends is dropped, unless that makes the same payment", async (context) => {
  for (const [payee, amount] of [
    [keys.address, 1e8],
    [shop, 5e7],
    [shop, 1e8],
  ] as const) {
    const { wallet, chain, bridge } = await node(context);
    const { psbt } = await wallet().paymentPsbt(payee, amount);
    chain.estimate = { feerate: 0.0002 };
    await wallet().pay(shop, 1e8);
    chain.mempool = [];
    await bridge().keelchain.send((await finalized(signedElsewhere(psbt))).transaction.hex);
    for (const blocks of [0, 1, params.burial_blocks, 1]) {
      chain.mine(blocks);
      assert.equal((await wallet().dropped()).length, payee === shop && amount === 1e8 ? 0 : 1);
    }
    await giveUpAll(wallet());
    await wallet().pay(shop, 1e8);
    chain.mineKept(chain.seen);
    assert.deepEqual(chain.paidTo(shop), payee === shop ? [amount, 1e8] : [1e8]);
  }
});

test("a payment through a node that lacks an equal, buried one is not taken for that", async (context) => {
  const { wallet, chain } = await node(context);
  await wallet().pay(shop, 1e8);
  for (const blocks of [1, params.burial_blocks]) {
    chain.mine(blocks);
    await wallet().dropped();
  }
  const { blocks } = chain;
  chain.blocks = blocks.slice(0, 1);
  const second = await wallet().pay(shop, 1e8);
  Object.assign(chain, { blocks, mempool: [] });
  assert.deepEqual(
    (await wallet().dropped()).map((it) => `${it.txid}:0`),
    [second],
  );
});

test("a payment that was given up can't be mined beside one to its payee's second address", async (context) => {
  const second = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
  for (const isMinedFirst of [false, true]) {
    const { wallet, chain } = await node(context);
    const old = await wallet().pay(shop, 1e8);
    chain.mempool = [];
    chain.give([9e8]);
    await giveUpAll(wallet());
    if (!isMinedFirst) {
      assert(!canBothBeMined(chain, 1, [old, await wallet().pay(second, 1e8)]));
      continue;
    }
    chain.mineKept(chain.seen);
    const error = await wallet()
      .pay(second, 1e8)
      .catch((error) => error);
    assert.ok(error instanceof MayHaveLandedError);
    error.dismiss();
    await wallet().pay(second, 1e8);
    await assert.rejects(wallet().pay(shop, 1e8), MayHaveLandedError);
  }
});

test("a payment that was sped up is dropped once, and given up with all its versions", async (context) => {
  const { wallet, chain } = await node(context);
  const fast = await wallet().speedUp((await wallet().pay(shop, 1e8)).split(":")[0]!);
  chain.mempool = [];
  const dropped = await wallet().dropped();
  assert.deepEqual(
    dropped.map((it) => `${it.txid}:0`),
    [fast],
  );
  await wallet().giveUp(dropped[0]!);
  chain.mempool = [];
  const toShop = (all: { amount: number }[]) => all.filter((it) => it.amount === 1e8).length;
  assert.deepEqual([await wallet().dropped(), await wallet().givenUp()].map(toShop), [0, 1]);
});

test("a payment is given up by its first txid after it was sped up", async (context) => {
  const { wallet, chain } = await node(context);
  const txid = (await wallet().pay(shop, 1e8)).slice(0, 64);
  await wallet().speedUp(txid);
  await wallet().giveUp({ txid });
  chain.mine();
  assert.deepEqual(chain.paidTo(shop), []);
});

test("a payment is not called buried until it is, wherever a reorg has moved it", async (context) => {
  const { wallet, chain } = await node(context);
  await wallet().pay(shop, 1e8);
  chain.mine();
  const states = [(await wallet().sent())[0]!.state];
  chain.reorg(1);
  chain.mine(params.burial_blocks);
  chain.mineKept(chain.seen);
  for (const blocks of [0, params.burial_blocks]) {
    chain.mine(blocks);
    states.push((await wallet().sent())[0]!.state);
  }
  assert.deepEqual(states, ["mined", "mined", "buried"]);
});

test("giving a payment up spends its coin back to the payer, for the fee that was shown", async (context) => {
  const { wallet, chain, first } = await node(context);
  await wallet().pay(shop, 1e8);
  chain.mempool = [];
  const [payment] = await wallet().dropped();
  const feeMax = await wallet().giveUpFee(payment!);
  await wallet().giveUp(payment!, { feeMax });
  assert.deepEqual(
    chain.mempool.map((it) => it.coins),
    [[first]],
  );
  assert.deepEqual(await wallet().givenUp(), []);
  chain.mine();
  chain.mineKept(chain.seen);
  assert.deepEqual([chain.paidTo(shop), await wallet().keelchainBalance()], [[], 5e8 - feeMax]);
});

test("a payment in place of one that was given up spends its coin", async (context) => {
  const { wallet, chain } = await node(context);
  const old = await wallet().pay(shop, 1e8);
  chain.mempool = [];
  chain.give([9e8]);
  await giveUpAll(wallet());
  assert(!canBothBeMined(chain, 1, [old, await wallet().pay(shop, 2e8)]));
});

test("payments in place of two that were given up spend a coin of each", async (context) => {
  for (const amount of [1e8, 1.5e8, 0.7e8]) {
    const { wallet, chain } = await node(context);
    const old = [await wallet().pay(shop, 1e8), await wallet().pay(shop, 1.5e8)];
    chain.mempool = [];
    chain.give([9e8]);
    await giveUpAll(wallet());
    const fresh = [await wallet().pay(shop, amount), await wallet().pay(shop, 1e8)];
    for (const one of old)
      for (const other of fresh) assert(!canBothBeMined(chain, 1, [one, other]), `${amount}`);
  }
});

test("a payment to another, which takes the coin and is dropped, lets no old one back", async (context) => {
  const { wallet, chain } = await node(context);
  const old = await wallet().pay(shop, 1e8);
  chain.mempool = [];
  await giveUpAll(wallet());
  chain.mine();
  await wallet().pay(keys.address, 2.5e8);
  const fresh = await wallet().pay(shop, 1e8);
  assert(!canBothBeMined(chain, 1, [old, fresh]));
});

test("with no coin left that conflicts, that payee waits until the rival is buried", async (context) => {
  const { wallet, chain } = await node(context, [3e8]);
  await wallet().pay(shop, 1e8);
  chain.mempool = [];
  await giveUpAll(wallet());
  chain.mine();
  const elsewhere = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
  await wallet().pay(elsewhere, await wallet().paymentMax(elsewhere));
  chain.give([9e8]);
  await assert.rejects(wallet().pay(shop, 1e8), /blocks deep/);
  chain.mine(params.burial_blocks);
  await wallet().pay(shop, 1e8);
});

test("a payment that is mined in place of its cancellation is not made again unawares", async (context) => {
  const { wallet, chain } = await node(context);
  await wallet().pay(shop, 1e8);
  chain.mempool = [];
  await giveUpAll(wallet());
  await wallet().pay(shop, 1e8);
  chain.mineKept(chain.seen);
  for (let look = 0; look < 3; look++) {
    assert.deepEqual(await wallet().dropped(), []);
    chain.mine(params.burial_blocks);
  }
  await assert.rejects(wallet().pay(shop, 1e8), MayHaveLandedError);
  assert.deepEqual(chain.paidTo(shop), [1e8]);
});

test("an equal payment never has the txid of one that was given up", async (context) => {
  const { wallet, chain } = await node(context);
  const all = await wallet().paymentMax(shop);
  chain.meddle = (method, carryOut) =>
    method === "sendrawtransaction" ? (carryOut(), (chain.mempool = []), null) : undefined;
  for (let round = 0; round < 3; round++) await assert.rejects(wallet().pay(shop, all), /answer/);
  assert.equal(new Set(chain.seen.map((it) => it.txid)).size, 3);
});

test("a payment is watched until it is buried, and one that is just mined is not dropped", async (context) => {
  const { wallet, chain } = await node(context);
  const afterReorg = async () => {
    const { blocks } = chain;
    chain.blocks = blocks.map((it, at) => (at === 0 ? it : []));
    const { length } = await wallet().dropped();
    chain.blocks = blocks;
    return length;
  };
  await wallet().pay(shop, 1e8);
  chain.meddle = (method, carryOut) => {
    const answer = carryOut();
    if (method === "scantxoutset") chain.mine();
    return answer;
  };
  assert.deepEqual(await wallet().dropped(), []);
  chain.meddle = () => undefined;
  assert.equal(await afterReorg(), 1);

  await wallet().dropped();
  chain.mine(params.burial_blocks);
  await wallet().dropped();
  assert.equal(await afterReorg(), 0);
});

/** Pays the wallet's own address and then the shop, from that output. A reorg then takes both. */
async function lostPair(context: TestContext) {
  const { wallet, chain } = await node(context);
  await wallet().pay(keys.address, 2.5e8);
  chain.mine();
  const old = await wallet().pay(shop, 1e8);
  chain.reorg(1);
  chain.give([9e8]);
  return { wallet, chain, old };
}

test("a payment whose coin a reorg took is dropped, and excluded by the next", async (context) => {
  const { wallet, chain, old } = await lostPair(context);
  await wallet().dropped();
  chain.mine(params.burial_blocks);
  const dropped = await wallet().dropped();
  assert.deepEqual(
    dropped.map((it) => it.amount),
    [2.5e8, 1e8],
  );
  await giveUpAll(wallet());
  assert(!canBothBeMined(chain, 1, [old, await wallet().pay(shop, 1e8)]));
});

test("a payment whose coin is only in the mempool is excluded by the next", async (context) => {
  const { wallet, chain, old } = await lostPair(context);
  const [parent, child] = await wallet().dropped();
  await wallet().sendAgain(parent!);
  await wallet().giveUp(child!);
  assert(!canBothBeMined(chain, 1, [old, await wallet().pay(shop, 1e8)]));
});

test("a payment that dies with its cancelled parent is still reported", async (context) => {
  const { wallet, old } = await lostPair(context);
  await wallet().giveUp((await wallet().dropped())[0]!);
  assert.deepEqual(
    (await wallet().dropped()).map((it) => `${it.txid}:0`),
    [old],
  );
});

test("a payment that is sped up conflicts with the slow one, whichever is then mined", async (context) => {
  for (const way of ["here", "elsewhere"]) {
    const { wallet, chain } = await node(context);
    const [payer, slow] = [wallet(), await wallet().pay(shop, 1e8)];
    chain.give([9e8]);
    chain.estimate = { feerate: 0.0008 };
    const [slowId] = slow.split(":") as [string];
    const feeMax = await payer.speedUpFee(slowId);
    const { txid, psbt } = await payer.speedUpPsbt(slowId, { feeMax });
    await (way === "here"
      ? payer.speedUp(slowId, { feeMax })
      : payer.broadcast(txid, signedElsewhere(psbt)));
    assert.deepEqual(
      chain.mempool.map((it) => [it.txid, chain.feeOf(it)]),
      [[txid, 8 * 1_540]],
    );
    assert.deepEqual(await wallet().dropped(), []);
    chain.mineKept(chain.seen);
    assert.deepEqual([chain.paidTo(shop), await wallet().dropped()], [[1e8], []]);
  }
});

test("a payment that was given up ends with the parent that was replaced", async (context) => {
  const { wallet, chain } = await lostPair(context);
  await giveUpAll(wallet());
  await wallet().pay(shop, 1e8);
  for (const blocks of [0, 1, params.burial_blocks, 1]) {
    chain.mine(blocks);
    assert.deepEqual([await wallet().givenUp(), await wallet().dropped()], [[], []]);
  }
});

test("a payment that waits behind its parent in the mempool is not forgotten", async (context) => {
  const { wallet, chain } = await lostPair(context);
  for (const payment of await wallet().dropped()) await wallet().sendAgain(payment);
  await wallet().dropped();
  for (let count = 0; count < params.burial_blocks; count++) chain.blocks.push([]);
  await wallet().dropped();
  chain.mempool = [];
  assert.equal((await wallet().dropped()).length, 2);
});

test("a payment from a stranger's undone coin is not offered again once it is made anew", async (context) => {
  const { wallet, chain } = await node(context);
  chain.give([9e8]);
  await wallet().pay(shop, 1e8);
  chain.reorg(1);
  await giveUpAll(wallet());
  assert.equal((await wallet().givenUp()).length, 1);
  const again = wallet().pay(shop, 0.9e8);
  await assert.rejects(again, /can be mined beside this one/);
  await again.catch((error) => error.dismiss());
  await wallet().pay(shop, 0.9e8);
  assert.deepEqual(await wallet().givenUp(), []);
});

test("nor is the second of two equal ones", async (context) => {
  const { wallet, chain } = await node(context);
  chain.give([2.5e8]);
  for (let count = 0; count < 2; count++) await wallet().pay(shop, 1e8);
  chain.reorg(1);
  await giveUpAll(wallet());
  await wallet()
    .paymentFee(shop, 1e8)
    .catch((error) => error.dismiss());
  for (let count = 0; count < 2; count++) await wallet().pay(shop, 1e8);
  assert.deepEqual(await wallet().givenUp(), []);
});

async function exportedPayment(wallet: Wallet, amount: number) {
  const { psbt, txid } = await wallet.paymentPsbt(shop, amount);
  return () => wallet.broadcast(txid, signedElsewhere(psbt));
}

test("of two PSBTs that spend one coin, only the first is reported as sent", async (context) => {
  const { wallet, chain } = await node(context);
  const sign = (amount: number) => exportedPayment(wallet(), amount);
  const [first, equal, other] = [await sign(1e8), await sign(1e8), await sign(2e8)];
  const txid = await first();
  await assert.rejects(equal(), /was sent before/);
  await assert.rejects(other(), /spends the same coins/);
  assert.deepEqual(
    chain.mempool.map((it) => it.txid),
    [txid],
  );
  chain.mempool = [];
  await assert.rejects(other(), DROPPED);
});

test("a PSBT that was exported before a payment was given up is not sent beside it", async (context) => {
  const { wallet, chain } = await node(context);
  await wallet().pay(shop, 1e8);
  const early = await exportedPayment(wallet(), 1e8);
  chain.mempool = [];
  await giveUpAll(wallet());
  await assert.rejects(early(), /could be mined beside/);
});

test("a payment that was given up is listed for as long as it could be mined", async (context) => {
  const { wallet, chain } = await node(context);
  const listed = async () => (await wallet().givenUp()).map((it) => `${it.txid}:0`);
  const first = await wallet().pay(shop, 1e8);
  chain.mempool = [];
  assert.deepEqual(await listed(), []);
  const { txid, psbt } = (await wallet().giveUpPsbt((await wallet().dropped())[0]!))!;
  assert.deepEqual(await listed(), [first]);
  await wallet().broadcast(txid, signedElsewhere(psbt));
  assert.deepEqual(await listed(), []);
  chain.mempool = [];
  assert.deepEqual(await listed(), [first]);
});

test("a deposit that a lender has advanced is neither given up nor made again from its coin", async (context) => {
  const { wallet, chain, second } = await node(context);
  const { address } = depositOutput(
    announcementOf(vectors.parameters.roster, params),
    params,
    keys,
  );
  context.mock.method(Quay.prototype, "refresh", async () => {});
  context.mock.method(Quay.prototype, "get", async () => ({ advance: { paid: 1e8 } }));
  await wallet().pay(address, 1e8);
  chain.mine();
  chain.reorg(1);
  const [deposit] = await wallet().dropped();
  await assert.rejects(wallet().giveUp(deposit!), /a lender has paid you/);
  await wallet().pay(address, 1e8);
  assert.deepEqual(
    chain.mempool.map((it) => it.coins),
    [[second]],
  );
  await wallet().sendAgain(deposit!);
  await assert.rejects(wallet().speedUp(deposit!.txid), /a lender has paid you/);
});

test("an advanced deposit that has lost a coin for good frees its others in the end", async (context) => {
  const { wallet, chain } = await node(context, [3e8]);
  const announcement = announcementOf(vectors.parameters.roster, params);
  context.mock.method(Quay.prototype, "refresh", async () => {});
  context.mock.method(Quay.prototype, "get", async () => ({ advance: { paid: 4e8, at: 3 } }));
  chain.give([2e8]);
  await wallet().pay(depositOutput(announcement, params, keys).address, 4e8);
  chain.mine();
  chain.reorg(2);
  await assert.rejects(giveUpAll(wallet()), /a lender has paid you/);
  chain.mine(params.refund_blocks);
  await giveUpAll(wallet());
  await wallet().pay(shop, 1e8);
});

test("however payments are lost, given up and made anew, none can be mined beside its successor", async (context) => {
  for (let seed = 1; seed <= 12; seed++) {
    const { wallet, chain } = await node(context, [3e8, 2e8, 1e8]);
    let state = seed;
    const draw = (count: number) => (state = (state * 48_271) % 2_147_483_647) % count;
    const givenUp: string[] = [];
    const acts = [
      async () => {
        const fresh = await wallet().pay(shop, (1 + draw(9)) * 1e7);
        for (const old of givenUp) assert(!canBothBeMined(chain, 1, [old, fresh]), `seed ${seed}`);
      },
      async () => {
        for (const payment of await wallet().dropped()) {
          await wallet().giveUp(payment);
          if (payment.amount < 1e8 && payment.amount % 1e7 === 0) givenUp.push(`${payment.txid}:0`);
        }
      },
      () => wallet().pay(keys.address, (10 + draw(20)) * 1e7),
      () => (chain.mempool = []),
    ];
    // Nothing is buried, so every payment stays open to a miner.
    for (let step = 0; step < 20; step++) {
      if (step % 5 === 4) chain.mine();
      try {
        await acts[draw(acts.length)]!();
      } catch (error) {
        if (!(error instanceof FerryError)) throw error;
      }
    }
  }
});
