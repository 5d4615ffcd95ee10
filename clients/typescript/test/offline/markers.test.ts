// Keys of Keelchain payments. `bare()` is a program that has the words and no storage.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Bridge, Keys, KeyUsedError, MayHaveLandedError, newMnemonic } from "../../src/index.ts";
import { addressOf } from "../../src/keelchain/scripts.ts";
import { keys, node, params, shop } from "../keelchain.ts";

const [A, B] = [{ key: "a" }, { key: "b" }];

async function town(context: TestContext, coins?: number[]) {
  const made = await node(context, coins);
  return { ...made, bare: (own = keys) => new Bridge(made.bridge().published).wallet(own) };
}

test("a Keelchain payment that is tried again with no storage is made once", async (context) => {
  const { bare, chain } = await town(context);
  chain.meddle = (method, carryOut) =>
    method === "sendrawtransaction" ? (carryOut(), null) : undefined;
  await assert.rejects(bare().pay(shop, 1e8, A));
  const first = `${chain.mempool[0]!.txid}:0`;
  for (const blocks of [0, 1, 100]) {
    chain.mine(blocks);
    assert.equal(await bare().pay(shop, 1e8, A), first);
  }
  await assert.rejects(bare().pay(shop, 5e7, A), KeyUsedError);
  assert.deepEqual(chain.paidTo(shop), [1e8]);
});

test("a try with no storage conflicts with a dropped one, whatever has come since", async (context) => {
  const { bare, chain } = await town(context);
  await bare().pay(shop, 1e8, A);
  chain.mempool = [];
  chain.give([9e8]);
  await bare().pay(shop, 1e8, A);
  chain.mineKept(chain.seen);
  assert.deepEqual(chain.paidTo(shop), [1e8]);
});

test("a key whose coin was undone is not paid beside its successor", async (context) => {
  for (const coins of [[3e8], []]) {
    const { wallet, chain } = await town(context, coins);
    const gift = chain.give([9e8]);
    await wallet().pay(shop, 4e8, A);
    chain.reorg(1);
    chain.give([8e8]);
    for (const _ of [1, 2, 3])
      await wallet()
        .pay(shop, 4e8, A)
        .catch((error) => error.dismiss());
    assert.equal(chain.mempool.length, coins.length);
    chain.blocks.push([gift]);
    chain.mineKept(chain.seen);
    assert.deepEqual(chain.paidTo(shop), [4e8]);
  }
});

test("equal payments under two keys are both made, by the same calls, through any loss", async (context) => {
  for (const isAnswered of [true, false]) {
    const { wallet, chain } = await town(context);
    chain.meddle = (method, carryOut) =>
      method === "sendrawtransaction" && !isAnswered ? (carryOut(), null) : undefined;
    for (const key of [A, B]) await wallet().pay(shop, 1e8, key).catch(String);
    [chain.meddle, chain.mempool] = [() => undefined, []];
    for (const key of [B, A, B, A]) await wallet().pay(shop, 1e8, key);
    chain.mine();
    chain.mineKept(chain.seen);
    assert.deepEqual([chain.paidTo(shop), await wallet().dropped()], [[1e8, 1e8], []]);
  }
});

test("a stranger can't make a key look paid", async (context) => {
  const { bare, chain } = await town(context);
  await bare().pay(shop, 1e8, A);
  const marker = chain.mempool.pop()!.outputs[1]!;
  const stranger = Keys.fromMnemonic(newMnemonic());
  chain.give([5e8], stranger.address);
  await bare(stranger).pay(addressOf(Buffer.from(marker.script, "hex")), marker.units);
  await bare().pay(shop, 1e8, A);
  chain.mine();
  assert.deepEqual(chain.paidTo(shop), [1e8]);
});

test("a key follows its payment when that is sped up, and is closed when it is given up", async (context) => {
  const { wallet, bare, chain } = await town(context);
  const faster = await wallet().speedUp((await wallet().pay(shop, 1e8, A)).split(":")[0]!);
  assert.equal(await bare().pay(shop, 1e8, A), faster);
  chain.mempool = [];
  await wallet().giveUp((await wallet().dropped())[0]!);
  await assert.rejects(bare().pay(shop, 1e8, A), MayHaveLandedError);
  chain.mine(params.burial_blocks);
  await assert.rejects(bare().pay(shop, 1e8, A), KeyUsedError);
  assert.deepEqual(chain.paidTo(shop), []);
});

test("the fee and the most that are shown for a key are what it pays", async (context) => {
  const { wallet, chain } = await town(context);
  const most = await wallet().paymentMax(shop, A);
  const feeMax = await wallet().paymentFee(shop, most, A);
  await assert.rejects(wallet().paymentPsbt(shop, most, { feeMax, ...A }), /takes no key/);
  await wallet().pay(shop, most, { feeMax, ...A });
  assert.deepEqual([chain.feeOf(chain.mempool[0]!), most + 330 + feeMax], [feeMax, 5e8]);
});

test("a key's payment counts before any cancellation of another try", async (context) => {
  const { wallet, bare, chain } = await town(context);
  await wallet().pay(shop, 5e7, B);
  await wallet().pay(shop, 1e8, A);
  chain.mempool = [];
  const made = await bare().pay(shop, 1e8, A);
  await wallet().giveUp((await wallet().dropped()).at(-1)!);
  chain.mempool.reverse();
  assert.equal(await bare().pay(shop, 1e8, A), made);
});

/** The states that `sent()` gives, once all that waits is buried. */
async function endings({ wallet, chain }: Awaited<ReturnType<typeof town>>) {
  for (const blocks of [1, params.burial_blocks]) {
    chain.mine(blocks);
    await wallet().sent();
  }
  return (await wallet().sent()).map((it) => it.state);
}

test("a payment that another copy has sped up is listed and given up in that version", async (context) => {
  for (const [key, isAll, givesUp] of [A, {}].flatMap((key) =>
    [false, true].flatMap((isAll) => [false, true].map((it) => [key, isAll, it] as const)),
  )) {
    const made = await town(context);
    const { wallet, bare, chain } = made;
    const amount = isAll ? await wallet().paymentMax(shop, key) : 1e8;
    const txid = (await wallet().pay(shop, amount, key)).slice(0, 64);
    const faster = await bare().speedUp(txid, { amountMin: 1e8 });
    assert.deepEqual(
      (await wallet().sent()).map((it) => `${it.txid}:0`),
      [faster],
    );
    if (key === A) assert.equal(await wallet().pay(shop, amount, A), faster);
    if (givesUp) await wallet().giveUp({ txid });
    assert.deepEqual(await endings(made), [givesUp ? "given_up" : "buried"]);
    assert.equal(chain.paidTo(shop).length, givesUp ? 0 : 1);
  }
});

test("a key that another copy has paid is never called given up", async (context) => {
  const made = await town(context);
  const { wallet, bare, chain } = made;
  await wallet().pay(keys.address, 5e7, B);
  const txid = (await wallet().pay(shop, 1e8, A)).slice(0, 64);
  chain.mempool = [];
  await bare().pay(shop, 1e8, A);
  assert.deepEqual(await endings(made), ["mined"], "its own try can still be mined");
  await wallet().giveUp({ txid });
  assert.deepEqual(await endings(made), ["mined"]);
  chain.mineKept(chain.seen);
  assert.deepEqual(chain.paidTo(shop), [1e8]);
  for (const other of await wallet().dropped()) await wallet().giveUp(other);
  const error = await wallet()
    .pay(shop, 1e8)
    .catch((error) => error);
  assert.ok(error instanceof MayHaveLandedError);
  error.dismiss();
  assert.deepEqual(await endings(made), ["buried"]);
});

test("a try stays dropped until it is given up, though another copy has paid its key", async (context) => {
  for (const isSentAgain of [true, false]) {
    const { wallet, bare, chain } = await town(context);
    await wallet().pay(keys.address, 5e7, B);
    const txid = (await wallet().pay(shop, 1e8, A)).slice(0, 64);
    chain.mempool = [];
    const made = await bare().pay(shop, 1e8, A);
    chain.mine();
    const first = async () => (await wallet().dropped()).find((it) => it.txid === txid);
    if (isSentAgain) await assert.rejects(wallet().sendAgain((await first())!), /give it up/);
    else assert.equal(await wallet().pay(shop, 1e8, A), made);
    assert.ok(await first(), "it is no longer listed as dropped");
    await wallet().giveUp({ txid });
    chain.mine();
    chain.mineKept(chain.seen);
    assert.deepEqual(chain.paidTo(shop), [1e8]);
  }
});

test("a try is dropped again when Keelchain loses the one that took its place", async (context) => {
  const { wallet, bare, chain } = await town(context);
  await wallet().pay(shop, 1e8, A);
  chain.mempool = [];
  const [first] = await wallet().dropped();
  chain.estimate = { feerate: 0.0002 };
  const made = await bare().pay(shop, 1e8, A);
  await wallet().sendAgain(first!);
  assert.deepEqual([await wallet().pay(shop, 1e8, A), await wallet().dropped()], [made, []]);
  chain.mempool = [];
  assert.deepEqual(
    (await wallet().dropped()).map((it) => it.txid),
    [first!.txid],
  );
});

/** Key A's try reaches the node, from the second coin. It has no answer, and the mempool is lost. */
async function unanswered(context: TestContext) {
  const made = await town(context);
  const { wallet, bare, chain } = made;
  await bare().pay(keys.address, 5e7, B);
  chain.meddle = (method, carryOut) =>
    method === "sendrawtransaction" ? (carryOut(), null) : undefined;
  await assert.rejects(wallet().pay(shop, 1e8, A), /answer/);
  const { txid } = chain.mempool.at(-1)!;
  [chain.meddle, chain.mempool] = [() => undefined, []];
  const dropped = async () => (await wallet().dropped()).map((it) => it.txid);
  return { ...made, txid, dropped };
}

test("a try that had no answer is dropped once another copy has used its key", async (context) => {
  for (const use of ["paid", "paid and repeated", "another amount", "closed"]) {
    const { wallet, bare, chain, txid, dropped } = await unanswered(context);
    assert.deepEqual(await dropped(), []);
    const amount = use === "another amount" ? 1e7 : 1e8;
    const other = await bare().pay(shop, amount, A);
    if (use === "closed") await bare().giveUp({ txid: other.slice(0, 64) });
    chain.mine();
    if (use === "paid and repeated") assert.equal(await wallet().pay(shop, 1e8, A), other);
    assert.deepEqual([await dropped(), await wallet().givenUp()], [[txid], []], use);
    assert.equal((await wallet().sent())[0]!.state, use.startsWith("paid") ? "mined" : "dropped");
    await assert.rejects(wallet().pay(shop, 5e7, { key: "c" }), { name: "DroppedError" });
    await wallet().giveUp({ txid });
    chain.mine();
    chain.mineKept(chain.seen);
    assert.deepEqual([chain.paidTo(shop), await dropped()], [use === "closed" ? [] : [amount], []]);
  }
});

test("a try that had no answer is dropped when Keelchain loses the payment that its repeat returned", async (context) => {
  const { wallet, bare, chain, txid, dropped } = await unanswered(context);
  const other = await bare().pay(shop, 1e8, A);
  assert.equal(await wallet().pay(shop, 1e8, A), other);
  chain.mempool = [];
  assert.deepEqual(await dropped(), [txid]);
});

test("a try that is given up holds up no payment, if its payer knew that another had made it", async (context) => {
  for (const isSentAgain of [true, false]) {
    const made = await unanswered(context);
    const { wallet, bare, chain, txid } = made;
    await bare().pay(shop, 1e8, A);
    chain.mine();
    if (!isSentAgain) await wallet().pay(shop, 1e8, A);
    else await assert.rejects(wallet().sendAgain((await wallet().dropped())[0]!), /has made that/);
    await wallet().giveUp({ txid });
    chain.mine();
    await wallet().pay(shop, 5e7, { key: "c" });
    assert.deepEqual(await endings(made), ["buried", "buried"]);
    assert.deepEqual(chain.paidTo(shop), [1e8, 5e7]);
  }
});

test("a payer that gave a try up as not made is told which transaction has made it", async (context) => {
  for (const wasKnown of [false, true]) {
    const { wallet, bare, chain, txid } = await unanswered(context);
    const other = (await bare().pay(shop, 1e8, A)).slice(0, 64);
    const waiting = [...chain.mempool];
    if (wasKnown) {
      await wallet().pay(shop, 1e8, A);
      chain.mempool = [];
    }
    await wallet().giveUp({ txid });
    chain.mineKept([...waiting, ...chain.mempool]);
    await assert.rejects(wallet().pay(keys.address, 5e7), {
      name: "MayHaveLandedError",
      message: new RegExp(`has landed after all, as ${other}`),
    });
  }
});

test("a payer that repeated a try and then gave it up is told when another copy's version lands", async (context) => {
  const { wallet, bare, chain } = await town(context);
  const txid = (await wallet().pay(shop, 1e8, A)).slice(0, 64);
  await wallet().pay(shop, 1e8, A);
  await wallet().giveUp({ txid });
  chain.mempool = [];
  await bare().pay(shop, 1e8, A);
  await bare().speedUp(txid);
  chain.mine();
  await assert.rejects(wallet().pay(shop, 1e8, B), { name: "MayHaveLandedError" });
  assert.deepEqual(chain.paidTo(shop), [1e8]);
});

test("a payment is not called sent again when its key has paid another amount", async (context) => {
  const { wallet, bare, chain } = await town(context);
  await wallet().pay(shop, 1e8, A);
  chain.mempool = [];
  await bare().pay(shop, 1e7, A);
  await assert.rejects(wallet().sendAgain((await wallet().dropped())[0]!), /give it up/);
});

test("a key that another copy has paid with another amount doesn't make this payment", async (context) => {
  const made = await town(context);
  await made.wallet().pay(shop, 1e8, A);
  made.chain.mempool = [];
  await made.bare().pay(shop, 1e7, A);
  assert.deepEqual(await endings(made), ["dropped"]);
  await assert.rejects(made.wallet().pay(shop, 1e8, A), KeyUsedError);
});

test("a key is not called given up until its marker is buried", async (context) => {
  const made = await town(context);
  const { wallet, bare, chain } = made;
  await wallet().giveUp({ txid: (await wallet().pay(shop, 1e8, A)).slice(0, 64) });
  chain.mempool = [];
  await bare().pay(shop, 5e7, B);
  assert.deepEqual(await endings(made), ["giving_up"]);
  await wallet().giveUp((await wallet().dropped())[0]!);
  assert.deepEqual([await endings(made), await wallet().dropped()], [["given_up"], []]);
  await assert.rejects(bare().pay(shop, 1e8, A), KeyUsedError);
});

test("a key is closed from the coin that another copy's try would spend", async (context) => {
  const { wallet, bare, chain } = await town(context, [3e8]);
  const txid = (await wallet().pay(shop, 1e8, A)).slice(0, 64);
  chain.mempool = [];
  await bare().pay(keys.address, await bare().paymentMax(keys.address));
  chain.mine(params.burial_blocks + 1);
  await bare().pay(shop, 1e8, A);
  chain.mempool = [];
  chain.give([9e8]);
  await wallet().giveUp({ txid });
  chain.mine();
  chain.mineKept(chain.seen);
  assert.deepEqual(chain.paidTo(shop), []);
});

/** Key A's payment is dropped, and another program's takes its coin. */
async function displaced(context: TestContext) {
  const made = await town(context);
  await made.wallet().pay(shop, 1e8, A);
  made.chain.mempool = [];
  await made.bare().pay(shop, 5e7, B);
  made.chain.mine();
  return made;
}

test("giving up a displaced payment closes its key", async (context) => {
  const { wallet, bare, chain } = await displaced(context);
  await wallet().giveUp((await wallet().dropped())[0]!);
  chain.mine(params.burial_blocks);
  await assert.rejects(bare().pay(shop, 1e8, A), KeyUsedError);
});

test("a displaced key pays once its rival is buried, and can still be quoted then", async (context) => {
  const { wallet, bare, chain } = await displaced(context);
  await bare().pay(shop, 5e7);
  chain.mine(params.burial_blocks);
  const made = await wallet().pay(shop, 1e8, A);
  const feeMax = await wallet().paymentFee(shop, 1e8, A);
  assert.equal(
    await wallet().pay(shop, await wallet().paymentMax(shop, A), { feeMax, ...A }),
    made,
  );
});
