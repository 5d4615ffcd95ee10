import assert from "node:assert/strict";
import { test } from "node:test";
import { messageOf } from "../../src/errors.ts";
import { Bridge, type History, IncompleteError, ProofError } from "../../src/index.ts";
import {
  balancer,
  BEFORE_COUNTS,
  historyAt,
  historyBy,
  indexer,
  quayNode,
  SHOP,
  transfer,
} from "../ledger.ts";
import { vectors } from "../vectors.ts";

/** A shop that keeps its cursor. It is stopped after each payment, and goes on from there. */
class Shop {
  credited: number[] = [];

  constructor(public cursor?: string) {}

  /** Returns the failure that ended it, if any. */
  async poll(history: History, options = {}): Promise<string | null> {
    try {
      for (;;) {
        const { value } = await history.payments(SHOP, this.cursor, options).next();
        if (!value) return null;
        assert.ok(this.credited.push(value.amount) < 20);
        this.cursor = value.cursor;
      }
    } catch (error) {
      return messageOf(error);
    }
  }
}

test("payments stop at a gap, unless another indexer has those blocks", async (context) => {
  const all = [3, 7, 12].map((height) => transfer(`${height}-1`, height));
  const gaps = [{ first_height: 5, last_height: 9 }];
  const [late, shop] = [await indexer(context, [all[0]!, all[2]!], all, gaps), new Shop()];
  assert.equal(await shop.poll(historyAt(late)), "the indexer lacks blocks 5 to 9");
  assert.deepEqual(shop.credited, [3]);
  assert.equal(await shop.poll(historyAt(late, await indexer(context, all))), null);
  assert.deepEqual(shop.credited, [3, 7, 12]);
});

test("a cursor from before a refounding is refused, and hides no payment", async (context) => {
  const old = new Shop();
  await old.poll(historyAt(await indexer(context, [transfer("9-1", 9)])));
  const all = [3, 7, 12].map((height) => transfer(`${height}-1g1`, height));
  const index_urls = [await indexer(context, all)];
  const urls = { quay_urls: [BEFORE_COUNTS], index_urls, keelchain_url: "" };
  const { history } = new Bridge({ ...vectors.parameters, ...urls, generation: 1 });
  assert.match((await old.poll(history))!, /refounding/);
  const shop = new Shop();
  assert.equal(await shop.poll(history), null);
  assert.deepEqual([old.credited, shop.credited], [[9], [3, 7, 12]]);
});

// Such a transfer is real, so `prove` would vouch for it.
test("an indexer can't list a transfer to someone else as a payment", async (context) => {
  const paid = transfer("3-1", 5);
  const history = historyAt(await indexer(context, [paid]));
  await assert.rejects(history.payments(paid.from).next(), ProofError);
  assert.equal((await history.payments(SHOP.toUpperCase()).next()).value?.request, paid.request);
});

test("a payment that is forged, altered or moved to another block is never credited", async (context) => {
  const paid = transfer("3-1", 5);
  const lies = [
    [transfer("5-1", 1_000), /nobody proves/],
    [{ ...transfer("5-1", 5), amount: 1_000 }, /is not what request/],
    [{ ...transfer("5-1", 5), memo: "invoice 7" }, /is not what request/],
    [transfer("5-1", 5), /is in block 3/],
  ] as const;
  for (const [lie, complaint] of lies) {
    const [history, shop] = [historyAt(await indexer(context, [paid, lie], [paid])), new Shop()];
    assert.match(String(await shop.poll(history)), complaint);
    assert.deepEqual(shop.credited, [5]);
  }
});

test("no indexer can change the kind of another's payment, or how its sender is spelt", async (context) => {
  const paid = transfer("3-1", 5);
  for (const lie of [{ kind: "deposit" }, { from: paid.from.toUpperCase() }]) {
    const listings = [paid, { ...paid, ...lie } as typeof paid];
    const urls = await Promise.all(listings.map((it) => indexer(context, [it], [paid])));
    const { value } = await historyAt(...urls)
      .payments(SHOP)
      .next();
    assert.deepEqual([value?.kind, value?.from], ["transfer", paid.from]);
  }
});

test("a block's payments come once each, however an indexer numbers them from poll to poll", async (context) => {
  const listing = (...amounts: number[]) => amounts.map((it, nth) => transfer(`3-${nth + 1}`, it));
  const [landed, shop] = [listing(1, 2, 3), new Shop()];
  for (const amounts of [
    [1, 2, 3],
    [3, 2, 1],
    [1, 2, 3, 1],
    [2, 3, 1],
  ]) {
    await shop.poll(historyAt(await indexer(context, listing(...amounts), landed)));
    assert.deepEqual(shop.credited.toSorted(), [1, 2, 3], String(amounts));
  }
});

test("a payment that one indexer hides or lies about comes from another", async (context) => {
  const all = [transfer("3-1", 1), transfer("3-2", 2), transfer("5-1", 3), transfer("8-1", 4)];
  for (const listed of [[all[1]!, all[3]!], [transfer("1-1", 1_000)]]) {
    const urls = [await indexer(context, listed, all), await indexer(context, all)];
    const shop = new Shop();
    assert.equal(await shop.poll(historyAt(...urls)), null);
    assert.deepEqual(shop.credited.toSorted(), [1, 2, 3, 4]);
  }
});

test("a payer's huge nonce doesn't hold up a shop's payments", async (context) => {
  const [all, shop] = [[transfer("3-1", 1, 2n ** 63n + 1n), transfer("5-1", 2)], new Shop()];
  assert.equal(await shop.poll(historyAt(await indexer(context, all))), null);
  assert.deepEqual(shop.credited, [1, 2]);
});

test("an indexer's own cursor is good at a block's end, and inside one only on trust", async (context) => {
  const all = [transfer("3-1", 1), transfer("3-2", 2), transfer("3-3", 3), transfer("5-1", 4)];
  const [history, unproven] = [await indexer(context, all), await indexer(context, all, [])];
  const [atEnd, inside] = [new Shop("3-3"), new Shop("3-1")];
  assert.equal(await atEnd.poll(historyAt(history)), null);
  assert.deepEqual(atEnd.credited, [4]);
  assert.match(String(await inside.poll(historyAt(history))), /which payments of block 3 are new/);
  assert.equal(await inside.poll(historyAt(unproven), { trustIndexers: true }), null);
  assert.deepEqual(inside.credited.toSorted(), [2, 3, 4]);
});

test("the newest transfers are proven, and listed once", async (context) => {
  const paid = transfer("3-1", 5);
  const url = await indexer(context, [transfer("5-1", 1_000), transfer("3-2", 5), paid], [paid]);
  const error = await historyAt(url)
    .transfers(SHOP)
    .catch((error) => error);
  assert.ok(error instanceof IncompleteError, "one that nobody proves may be true");
  assert.deepEqual(
    error.known.map((it) => it.request),
    [paid.request],
  );
});

test("the newest transfers are not given as whole over a gap that could hold one", async (context) => {
  const all = [transfer("12-1", 2), transfer("3-1", 1)];
  const gaps = [{ first_height: 5, last_height: 9 }];
  const history = historyAt(await indexer(context, all, all, gaps));
  await assert.rejects(history.transfers(SHOP), { name: "IncompleteError", message: /5 to 9/ });
  await assert.rejects(history.transfers(SHOP, { limit: 2 }), { name: "IncompleteError" });
  assert.equal((await history.transfers(SHOP, { limit: 1 })).length, 1);
});

test("a block isn't ended by a page from an indexer that lacks it", async (context) => {
  const all = [1, 2, 3, 4, 5].map((nth) => transfer(`7-${nth}`, nth));
  const whole = await indexer(context, all);
  const lagging = await indexer(context, [], [], [], 6);
  const restored = await indexer(context, [], [], [{ first_height: 5, last_height: 9 }]);
  for (const other of [lagging, restored]) {
    const pick = (url: URL) => (url.searchParams.get("cursor") === "7-2" ? other : whole);
    const shop = new Shop();
    assert.notEqual(await shop.poll(historyAt(await balancer(context, pick))), null);
    await shop.poll(historyAt(whole));
    assert.deepEqual(shop.credited.toSorted(), [1, 2, 3, 4, 5]);
  }
});

test("indexers with different gaps give every payment between them", async (context) => {
  const all = [3, 22, 40].map((height) => transfer(`${height}-1`, height));
  const lacking = (first_height: number, last_height: number) => {
    const listed = all.filter((it) => it.height < first_height || it.height > last_height);
    return indexer(context, listed, all, [{ first_height, last_height }]);
  };
  const [shop, late] = [new Shop(), await lacking(20, 30)];
  assert.match(String(await shop.poll(historyAt(await lacking(5, 21), late))), /blocks 20 to 21/);
  assert.equal(await shop.poll(historyAt(await lacking(5, 19), late)), null);
  assert.deepEqual(shop.credited, [3, 22, 40]);
});

test("the history takes no answer from below the client's floor", async (context) => {
  const paid = transfer("7-1", 5);
  const index_urls = [await indexer(context, [], [paid], [], 6), await indexer(context, [paid])];
  const file = { ...vectors.parameters, quay_urls: [BEFORE_COUNTS], keelchain_url: "" };
  const { history, storage } = new Bridge({ ...file, index_urls });
  assert.ok(await history.prove(paid));
  assert.equal((await history.transfers(SHOP)).length, 1);
  const alone = new Bridge({ ...file, index_urls: index_urls.slice(0, 1) }, { storage }).history;
  await assert.rejects(alone.page("account", SHOP), /block 6, before 7/);
  await assert.rejects(alone.payments(SHOP).next(), /block 6, before 7/);
});

/** A bridge that has always been under rules 5, on which the shop has had so many payments. */
const countedAs = (count: number) => ({ height: 99, firstHeight: 1, count, sinceDay: 0 });

test("a payment that is hidden while the honest indexer is away is given when that returns", async (context) => {
  const all = [1, 3, 5, 8].map((height) => transfer(`${height}-1`, height));
  const [honest, node] = [await indexer(context, all), await quayNode(context, countedAs(4))];
  const lagging = await indexer(context, all.slice(0, 1), all, [], 2);
  for (const away of [null, lagging]) {
    for (const hidden of [0, 1, 3, 8]) {
      let [current, shop] = [away, new Shop()];
      const listed = all.filter((payment) => payment.amount !== hidden);
      const other = await indexer(context, listed, all);
      const history = historyBy(node, other, await balancer(context, () => current));
      const failure = await shop.poll(history);
      assert.equal(failure?.split(":")[0], hidden ? "indexers prove 3 of 4 payments" : undefined);
      assert.deepEqual(shop.credited, hidden ? [] : [1, 3, 5, 8]);
      current = honest;
      assert.equal(await shop.poll(history), null);
      assert.deepEqual(shop.credited, [1, 3, 5, 8]);
      assert.match(shop.cursor!, /^8-0-\w{64}\.0\.4$/);
    }
  }
});

test("no other true transfer can stand in for a hidden payment", async (context) => {
  const DAY_MS = 86_400_000;
  const dated = (cursor: string, amount: number, day: number) => ({
    ...transfer(cursor, amount, BigInt(parseInt(cursor))),
    time_ms: day * DAY_MS,
  });
  // The first is from before rules 5, and the second from before the account was deleted.
  const [old, earlier, shown] = [dated("2-1", 2, 0), dated("6-1", 6, 1), dated("10-1", 10, 50)];
  const [hidden, nothing] = [dated("14-1", 14, 50), dated("18-1", 0, 50)];
  const all = [old, earlier, shown, hidden, nothing];
  const node = await quayNode(context, { height: 99, firstHeight: 4, count: 2, sinceDay: 3 });
  const redated = { ...earlier, cursor: "6-2", time_ms: shown.time_ms };
  for (const listed of [
    [old, earlier, shown, nothing],
    [old, redated, shown],
    [old, earlier, shown, { ...shown, cursor: "10-2" }],
  ]) {
    const shop = new Shop();
    assert.notEqual(await shop.poll(historyBy(node, await indexer(context, listed, all))), null);
    assert.equal(await shop.poll(historyBy(node, await indexer(context, all))), null);
    assert.deepEqual(shop.credited, [2, 6, 10, 14]);
  }
});

test("a count starts again once the account has been deleted", async (context) => {
  const later = (cursor: string) => ({ ...transfer(cursor, parseInt(cursor)), time_ms: 5e9 });
  const all = [transfer("3-1", 3), transfer("7-1", 7), later("60-1"), later("70-1")];
  const [shop, first] = [new Shop(), await quayNode(context, { ...countedAs(1), height: 5 })];
  assert.equal(await shop.poll(historyBy(first, await indexer(context, all))), null);
  assert.deepEqual(shop.credited, [3]);
  const node = await quayNode(context, { ...countedAs(2), sinceDay: 2 });
  const liar = await indexer(context, all.toSpliced(2, 1), all);
  assert.match(String(await shop.poll(historyBy(node, liar))), /prove 1 of 2/);
  assert.equal(await shop.poll(historyBy(node, liar, await indexer(context, all))), null);
  assert.deepEqual(shop.credited, [3, 7, 60, 70]);
});

test("a cursor of the last release goes on, on either side of the upgrade", async (context) => {
  const all = [3, 7, 12, 16, 20].map((height) => transfer(`${height}-1`, height));
  const node = await quayNode(context, { ...countedAs(3), firstHeight: 10 });
  const [honest, liar] = [await indexer(context, all), await indexer(context, all.toSpliced(3, 1))];
  for (const passed of [1, 2, 3]) {
    const { height, request } = all[passed - 1]!;
    const shop = new Shop(`${height}-0-${request}~0badcafe.1.0-0`);
    assert.match(String(await shop.poll(historyBy(node, liar))), /prove 2 of 3/);
    assert.equal(await shop.poll(historyBy(node, honest)), null);
    assert.deepEqual(shop.credited, [3, 7, 12, 16, 20].slice(passed));
  }
});

test("a gap that hides no counted payment stops nothing", async (context) => {
  const [all, shop] = [[transfer("12-1", 12)], new Shop()];
  const late = await indexer(context, all, all, [{ first_height: 1, last_height: 9 }]);
  assert.equal(await shop.poll(historyBy(await quayNode(context, countedAs(1)), late)), null);
  assert.deepEqual(shop.credited, [12]);
});

test("a transfer to bytes that are no key is proven like any other", async (context) => {
  const odd = transfer("3-1", 5, 5n, "02".padEnd(64, "0"));
  assert.equal((await historyAt(await indexer(context, [odd])).transfers(odd.from)).length, 1);
});
