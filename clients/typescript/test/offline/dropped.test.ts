// A Keelchain node that takes payments, and can lose its mempool or a block.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { base64, hex } from "@scure/base";
import { Transaction } from "@scure/btc-signer";
import { Bridge, Keys, newMnemonic } from "../../src/index.ts";
import { memoryStorage } from "../../src/storage.ts";
import { serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

const keys = Keys.fromMnemonic(newMnemonic());
const shop = Keys.fromMnemonic(newMnemonic()).address;
const [FIRST, SECOND, LARGER] = ["11".repeat(32), "22".repeat(32), "33".repeat(32)];
const DROPPED = { name: "DroppedError" };

/** `chain.mempool` has the txid that spends each coin. `wallet` makes a new one on the same storage. */
async function node(context: TestContext) {
  const coin = (txid: string, amount: number) => ({ txid, vout: 0, amount, height: 1 });
  const chain = {
    height: 1,
    coins: [coin(FIRST, 3), coin(SECOND, 2)],
    mempool: new Map<string, string>(),
    /** The same for blocks. */
    mined: new Map<string, string>(),
    /** Transactions whose outputs are only in the mempool. */
    waiting: new Set<string>(),
    afterScan: () => {},
  };
  // A block that comes after a scan shows in neither of its calls.
  let scanned = chain.coins;
  const spendOf = (txid: string) => {
    const mined = scanned.some((it) => it.txid === txid) ? undefined : chain.mined.get(txid);
    return mined
      ? { spendingtxid: mined, blockhash: "55".repeat(32) }
      : { spendingtxid: chain.mempool.get(txid) };
  };
  const methods: Record<string, (first: any) => unknown> = {
    scantxoutset: () => {
      const scan = { height: chain.height, unspents: chain.coins };
      scanned = chain.coins;
      chain.afterScan();
      return scan;
    },
    gettxspendingprevout: (coins: { txid: string }[]) => coins.map(({ txid }) => spendOf(txid)),
    gettxout: (txid: string) => (chain.waiting.has(txid) ? {} : null),
    estimatesmartfee: () => ({ feerate: 0.0001 }),
    sendrawtransaction: (raw: string) => {
      const transaction = Transaction.fromRaw(hex.decode(raw));
      chain.mempool.set(hex.encode(transaction.getInput(0).txid!), transaction.id);
      return transaction.id;
    },
  };
  const keelchain_url = await serve(context, async ({ body }) => {
    const { method, params } = JSON.parse(body);
    return { status: 200, json: { result: methods[method]!(params[0]) } };
  });
  const [published, storage] = [{ ...vectors.parameters, quay_urls: [] }, memoryStorage()];
  const wallet = () => new Bridge({ ...published, keelchain_url }, { storage }).wallet(keys);
  const mine = () => {
    chain.coins = chain.coins.filter((it) => !chain.mempool.has(it.txid));
    chain.mempool.forEach((txid, coin) => chain.mined.set(coin, txid));
    chain.mempool.clear();
    chain.height += 1;
  };
  return { wallet, chain, mine, receive: () => chain.coins.push(coin(LARGER, 9)) };
}

test("a dropped payment is neither cancelled by the next nor taken for it", async (context) => {
  const { wallet, chain } = await node(context);
  const first = await wallet().pay(shop, 1e8);
  chain.mempool.clear();
  await assert.rejects(wallet().pay(shop, 1e8), DROPPED);
  await assert.rejects(wallet().pay(keys.address, 2e8), DROPPED);

  for (const payment of await wallet().dropped()) await wallet().sendAgain(payment);
  const second = await wallet().pay(shop, 1e8);
  const waiting = [...chain.mempool.values()].map((txid) => `${txid}:0`);
  assert.deepEqual(waiting, [first, second]);
});

test("a payment in place of one that was given up spends its coin", async (context) => {
  const { wallet, chain, receive } = await node(context);
  await wallet().pay(shop, 1e8);
  chain.mempool.clear();
  receive();
  for (const payment of await wallet().dropped()) wallet().giveUp(payment);
  await wallet().pay(shop, 2e8);
  assert.deepEqual([...chain.mempool.keys()], [FIRST]);
});

test("payments in place of two that were given up spend a coin of each", async (context) => {
  const { wallet, chain, receive } = await node(context);
  for (const amount of [1e8, 1.5e8]) await wallet().pay(shop, amount);
  chain.mempool.clear();
  receive();
  for (const payment of await wallet().dropped()) wallet().giveUp(payment);
  for (const amount of [1e8, 1.5e8]) await wallet().pay(shop, amount);
  assert.deepEqual([...chain.mempool.keys()].sort(), [FIRST, SECOND]);
});

test("of two that were given up, the second is made anew with its own coin", async (context) => {
  const { wallet, chain } = await node(context);
  for (const amount of [1e8, 1.5e8]) await wallet().pay(shop, amount);
  chain.mempool.clear();
  for (const payment of await wallet().dropped()) wallet().giveUp(payment);
  await wallet().pay(shop, 1.5e8);
  assert.deepEqual([...chain.mempool.keys()], [SECOND]);
});

test("an equal payment never has the txid of one that was given up", async (context) => {
  const { wallet, chain } = await node(context);
  const outpoints = new Set<string>();
  for (let round = 0; round < 3; round++) {
    outpoints.add(await wallet().pay(shop, 1e8));
    chain.mempool.clear();
    for (const payment of await wallet().dropped()) wallet().giveUp(payment);
  }
  assert.equal(outpoints.size, 3);
});

test("a payment is watched until it is buried, and one that is just mined is not dropped", async (context) => {
  const { wallet, chain, mine } = await node(context);
  const before = chain.coins;
  const afterReorg = async () => {
    const { coins } = chain;
    chain.coins = before;
    const { length } = await wallet().dropped();
    chain.coins = coins;
    return length;
  };
  await wallet().pay(shop, 1e8);
  chain.afterScan = mine;
  assert.deepEqual(await wallet().dropped(), []);
  chain.afterScan = () => {};
  assert.equal(await afterReorg(), 1);

  await wallet().dropped();
  chain.height += vectors.parameters.settings.params.burial_blocks;
  await wallet().dropped();
  assert.equal(await afterReorg(), 0);
});

/** Pays the wallet's own address and then the shop, from that output. A reorg then takes both. */
async function lostPair(context: TestContext) {
  const { wallet, chain, mine, receive } = await node(context);
  const before = chain.coins;
  const [parent] = (await wallet().pay(keys.address, 2.5e8)).split(":") as [string];
  mine();
  const own = { txid: parent, vout: 0, amount: 2.5, height: 2 };
  chain.coins.push(own);
  await wallet().pay(shop, 1e8);
  chain.coins = before;
  [chain.mined, chain.mempool] = [new Map(), new Map()];
  receive();
  return { wallet, chain, own, mine };
}

test("a payment whose coin a reorg took is dropped, and excluded by the next", async (context) => {
  const { wallet, chain } = await lostPair(context);
  await wallet().dropped();
  chain.height += vectors.parameters.settings.params.burial_blocks;
  const dropped = await wallet().dropped();
  assert.deepEqual(
    dropped.map((it) => it.amount),
    [2.5e8, 1e8],
  );
  for (const payment of dropped) wallet().giveUp(payment);
  await wallet().pay(shop, 1e8);
  assert.deepEqual([...chain.mempool.keys()], [FIRST]);
});

test("a payment is not made anew while its coin is only in the mempool", async (context) => {
  const { wallet, chain, own } = await lostPair(context);
  const [parent, child] = await wallet().dropped();
  await wallet().sendAgain(parent!);
  chain.waiting.add(own.txid);
  wallet().giveUp(child!);
  await assert.rejects(wallet().pay(shop, 1e8), /after the next block/);
  chain.coins.push(own);
  await wallet().pay(shop, 1e8);
  assert.deepEqual([...chain.mempool.keys()], [FIRST, own.txid]);
});

test("a payment that was given up ends with the parent that was replaced", async (context) => {
  const { wallet, chain, mine } = await lostPair(context);
  for (const payment of await wallet().dropped()) wallet().giveUp(payment);
  await wallet().pay(shop, 1e8);
  assert.deepEqual(await wallet().givenUp(), []);
  mine();
  assert.deepEqual(await wallet().givenUp(), []);
  chain.height += vectors.parameters.settings.params.burial_blocks;
  for (let look = 0; look < 2; look++) assert.deepEqual(await wallet().givenUp(), []);
});

test("a payment that waits behind its parent in the mempool is not forgotten", async (context) => {
  const { wallet, chain } = await lostPair(context);
  for (const payment of await wallet().dropped()) await wallet().sendAgain(payment);
  await wallet().dropped();
  chain.height += vectors.parameters.settings.params.burial_blocks;
  await wallet().dropped();
  chain.mempool.clear();
  assert.equal((await wallet().dropped()).length, 2);
});

test("a payment from a stranger's undone coin is not offered again once it is made anew", async (context) => {
  const { wallet, chain } = await node(context);
  await wallet().pay(shop, 1e8);
  chain.mempool.clear();
  chain.coins = chain.coins.filter((it) => it.txid !== FIRST);
  for (const payment of await wallet().dropped()) wallet().giveUp(payment);
  assert.equal((await wallet().givenUp()).length, 1);
  await wallet().pay(shop, 1e8);
  assert.deepEqual(await wallet().givenUp(), []);
});

test("nor is the second of two equal ones", async (context) => {
  const { wallet, chain, receive } = await node(context);
  for (let count = 0; count < 2; count++) await wallet().pay(shop, 1e8);
  chain.mempool.clear();
  chain.coins = chain.coins.filter((it) => it.txid !== SECOND);
  receive();
  for (const payment of await wallet().dropped()) wallet().giveUp(payment);
  for (let count = 0; count < 2; count++) await wallet().pay(shop, 1e8);
  assert.deepEqual(await wallet().givenUp(), []);
});

test("of two PSBTs that spend one coin, only the first is reported as sent", async (context) => {
  const { wallet, chain } = await node(context);
  const sign = async (amount: number) => {
    const { psbt, txid } = await wallet().paymentPsbt(shop, amount);
    const transaction = Transaction.fromPSBT(base64.decode(psbt));
    transaction.updateInput(0, { finalScriptWitness: [new Uint8Array(64)] }, true);
    return () => wallet().broadcast(txid, transaction.toPSBT());
  };
  const [first, equal, other] = [await sign(1e8), await sign(1e8), await sign(2e8)];
  const txid = await first();
  await assert.rejects(equal(), /was sent before/);
  await assert.rejects(other(), /spends the same coins/);
  assert.deepEqual([...chain.mempool.values()], [txid]);
  chain.mempool.clear();
  await assert.rejects(other(), DROPPED);
});

test("a payment that was given up is listed for as long as it could be mined", async (context) => {
  const { wallet, chain } = await node(context);
  const listed = async () => (await wallet().givenUp()).map((it) => `${it.txid}:0`);
  const first = await wallet().pay(shop, 1e8);
  chain.mempool.clear();
  assert.deepEqual(await listed(), []);
  for (const payment of await wallet().dropped()) wallet().giveUp(payment);
  assert.deepEqual(await listed(), [first]);
  await wallet().pay(shop, 1e8);
  assert.deepEqual(await listed(), []);
});
