// Payments on Keelchain take no key. Those that release 2212981f made with one still end rightly.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Bridge, MayHaveLandedError, type Paying, scriptOf } from "../../src/index.ts";
import { markerOutputs } from "../../src/keelchain/markers.ts";
import { payment, paymentMax, signed } from "../../src/keelchain/transactions.ts";
import { type SentPayment, sentPaymentOf } from "../../src/keelchain/unburied.ts";
import { keys, node, params, shop } from "../keelchain.ts";

const [RENT, POWER] = [`0020${"aa".repeat(32)}`, `0020${"bb".repeat(32)}`];

async function town(context: TestContext, coins?: number[]) {
  const made = await node(context, coins);
  const { keelchain, network, published } = made.bridge();
  const script = scriptOf(keys.address);

  /** Sends what the release sent for a key, from the largest coins. */
  async function sendMarked(marker: string, { amount = 1e8, to = shop, feeRate = 10_000 } = {}) {
    const others = (await keelchain.scan([script])).unspents;
    const funds = { script, required: [], others, feeRate };
    const value = Math.min(amount, paymentMax(funds, scriptOf(to), markerOutputs(marker)));
    const draft = payment(funds, [{ script: scriptOf(to), value }, ...markerOutputs(marker)])!;
    const sent = sentPaymentOf(await signed(keys, draft));
    await keelchain.send(sent.transaction);
    return sent;
  }

  const store = (...payments: SentPayment[]) =>
    made.storage.setItem(
      `ferrybridge/${network.id}/unburied/${keys.refundKey}`,
      JSON.stringify(payments),
    );

  /** The states that `sent()` gives, once all that waits is buried. */
  async function endings() {
    for (const blocks of [1, params.burial_blocks]) {
      made.chain.mine(blocks);
      await made.wallet().sent();
    }
    return (await made.wallet().sent()).map((it) => it.state);
  }

  /** A copy of the wallet that has the words and no storage. */
  const bare = () => new Bridge(published).wallet(keys);
  return { ...made, sendMarked, store, endings, bare };
}

test("nothing is paid on Keelchain under a key", async (context) => {
  const { wallet, chain } = await town(context);
  const keyed = { key: "a" } as Paying;
  await assert.rejects(wallet().pay(shop, 1e8, keyed), /takes no key/);
  await assert.rejects(wallet().deposit(1e8, keyed), /takes no key/);
  await assert.rejects(wallet().paymentPsbt(shop, 1e8, keyed), /takes no key/);
  assert.deepEqual(chain.seen, []);
});

test("a marked payment keeps its marker when it is sent again and sped up", async (context) => {
  for (const amount of [1e8, Infinity]) {
    const { wallet, chain, sendMarked, store, endings } = await town(context);
    const sent = await sendMarked(RENT, { amount });
    store(sent);
    chain.mempool = [];
    await wallet().sendAgain((await wallet().dropped())[0]!);
    await wallet().speedUp(sent.txid, { amountMin: 1e8 });
    assert.notEqual(chain.mempool[0]!.txid, sent.txid);
    assert.equal(chain.mempool[0]!.outputs[1]!.script, RENT);
    assert.deepEqual([await endings(), chain.paidTo(shop).length], [["buried"], 1]);
  }
});

test("a marked payment is given up, whether or not the release had begun to cancel it", async (context) => {
  for (const wasCancelling of [false, true]) {
    const { wallet, chain, sendMarked, store, endings } = await town(context);
    const sent = await sendMarked(RENT);
    store(sent);
    if (wasCancelling) {
      const cancellation = await sendMarked(RENT, { to: keys.address, feeRate: 20_000 });
      store({ ...sent, isGivenUp: true, isCancelled: true }, cancellation);
    } else await wallet().giveUp(sent);
    assert.deepEqual([await endings(), await wallet().dropped()], [["given_up"], []]);
    await wallet().pay(shop, 1e8);
    chain.mineKept(chain.seen);
    assert.deepEqual(chain.paidTo(shop), [1e8]);
  }
});

test("a marked payment that had no answer is not made twice by its call with no key", async (context) => {
  const { wallet, chain, sendMarked, store } = await town(context);
  store({ ...(await sendMarked(RENT)), isGivenUp: true });
  await assert.rejects(wallet().pay(shop, 1e8), MayHaveLandedError);
  chain.mempool = [];
  chain.give([9e8]);
  await wallet().pay(shop, 1e8);
  chain.mine();
  chain.mineKept(chain.seen);
  assert.deepEqual(chain.paidTo(shop), [1e8]);
});

test("a marked payment is not sent beside another copy's payment of its key", async (context) => {
  for (const isGivenUp of [false, true]) {
    const { wallet, chain, sendMarked, store, endings } = await town(context);
    const own = await sendMarked(RENT);
    store({ ...own, isGivenUp });
    chain.mempool = [];
    chain.give([9e8]);
    const other = await sendMarked(RENT);
    chain.mine();
    await assert.rejects(wallet().sendAgain((await wallet().dropped())[0]!), /give it up/);
    await wallet().giveUp(own);
    assert.deepEqual(await endings(), ["mined"], "its payer has yet to be told");
    chain.mineKept(chain.seen);
    assert.deepEqual(chain.paidTo(shop), [1e8]);
    const error = await wallet()
      .pay(shop, 1e8)
      .catch((error) => error);
    assert.ok(error instanceof MayHaveLandedError);
    error.dismiss();
    assert.deepEqual(await endings(), ["buried"]);
    assert.equal((await wallet().sent())[0]!.txid, other.txid);
  }
});

test("a marked payment is not made by one of another key, or of another amount", async (context) => {
  for (const [marker, amount] of [
    [POWER, 1e8],
    [RENT, 1e7],
  ] as const) {
    const { sendMarked, store, endings } = await town(context);
    store(await sendMarked(RENT));
    await sendMarked(marker, { amount, feeRate: 20_000 });
    assert.deepEqual(await endings(), ["dropped"]);
  }
});

test("a payment that another copy has sped up is listed and given up in that version", async (context) => {
  for (const [isMarked, isAll, givesUp] of [false, true].flatMap((isMarked) =>
    [false, true].flatMap((isAll) => [false, true].map((it) => [isMarked, isAll, it] as const)),
  )) {
    const { wallet, bare, chain, sendMarked, store, endings } = await town(context);
    const amount = isAll ? await wallet().paymentMax(shop) : 1e8;
    if (isMarked) store(await sendMarked(RENT, { amount }));
    else await wallet().pay(shop, amount);
    const { txid } = chain.mempool[0]!;
    const faster = await bare().speedUp(txid, { amountMin: 1e8 });
    assert.deepEqual(
      (await wallet().sent()).map((it) => `${it.txid}:0`),
      [faster],
    );
    if (givesUp) await wallet().giveUp({ txid });
    assert.deepEqual(await endings(), [givesUp ? "given_up" : "buried"]);
    assert.equal(chain.paidTo(shop).length, givesUp ? 0 : 1);
  }
});
