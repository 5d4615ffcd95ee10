// An indexer's answers, as the Rust API gave them. Withdrawals 5 and 2 are in the state, and 2 is open.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Bridge, ProofError } from "../../src/index.ts";
import { updates } from "../../src/updates.ts";
import { byTheFounders, serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

const { parameters, deposits, withdrawals, oldest } = vectors.archive;
const { account } = oldest.item;
const saying = (context: TestContext, json: unknown) =>
  serve(context, async () => ({ status: 200, json }));
const through = (url: string, index_urls: string[] = []) =>
  new Bridge({ ...parameters, quay_urls: [url], index_urls, keelchain_url: "" });

test("pages that mix the state and the archive are proven", async (context) => {
  for (const [kind, pages] of [
    ["deposits", deposits],
    ["withdrawals", withdrawals],
  ] as const) {
    let cursor: string | null = null;
    for (const page of pages) {
      const bridge = through(await saying(context, page));
      assert.deepEqual((await bridge[kind](account, { cursor })).items, page.items);
      cursor = page.next_cursor;
    }
    assert.ok(pages.length === 3 && pages.every((it: any) => it.proof.archived.length > 0));
  }
});

test("an indexer with a gap is believed only if no other has it all", async (context) => {
  const short = await saying(context, { ...deposits[0], has_archive: false });
  const ask = async (...urls: string[]) => (await through("", urls).deposits(account)).has_archive;
  assert.deepEqual(
    [await ask(short), await ask(short, await saying(context, deposits[0]))],
    [false, true],
  );
});

test("a crossing from before an indexer's gap is proven under an earlier header", async (context) => {
  const told = structuredClone(vectors.archive.before_a_gap);
  const ask = async () => through(await saying(context, told)).withdrawal(0);
  assert.deepEqual(await ask(), oldest.item);
  told.proof.earlier[0].head.header.time_ms += 1;
  await assert.rejects(ask(), ProofError);
});

test("true proofs that no page needs are not checked, since that could take long", async (context) => {
  const padded = (pad: (proof: any) => void) => {
    const told = structuredClone(vectors.archive.before_a_gap);
    pad(told.proof);
    return saying(context, told).then((url) => through(url).withdrawal(0));
  };
  const headers = padded(({ earlier, earlier: [read] }) => {
    for (let nth = 1; nth <= 200; nth++) {
      const header = { ...read.head.header, height: 1_000 + 2 * nth };
      earlier.push({ ...read, head: byTheFounders(parameters.network.id, header) });
    }
  });
  await assert.rejects(headers, /more than a page needs/);
  const leaves = padded(({ archived }) => archived.push(...Array(200).fill(archived[0])));
  await assert.rejects(leaves, /more than a page needs/);
});

const leaf = (json: any) => json.proof.archived[0];
const lies: [string, (json: any) => unknown][] = [
  ["another row", (json) => (leaf(json).entry.value += "00")],
  ["another place", (json) => (leaf(json).index ^= 1)],
  ["another path", (json) => leaf(json).path.reverse()],
  ["a shorter path", (json) => leaf(json).path.pop()],
  ["no leaf", (json) => json.proof.archived.pop()],
  ["another ending", (json) => (json.items[0].state = "reclaimed")],
  ["an open withdrawal left out", (json) => json.items.pop()],
  ["an open withdrawal cut off", (json) => (json.items.pop(), (json.next_cursor = null))],
  ["one withdrawal twice", (json) => json.items.unshift(json.items[0])],
];

for (const [lie, tell] of lies) {
  test(`an indexer that gives ${lie} is caught, and another node is asked`, async (context) => {
    const [page, paging] = [structuredClone(withdrawals[1]), { cursor: "3" }];
    tell(page);
    const [liar, honest] = [await saying(context, page), await saying(context, withdrawals[1])];
    await assert.rejects(through(liar).withdrawals(account, paging), ProofError);
    const { items } = await through(honest, [liar]).withdrawals(account, paging);
    assert.deepEqual(items, withdrawals[1].items);
  });
}

test("a crossing that Quay has forgotten comes from an indexer, or is null", async (context) => {
  const forgetful = await serve(context, async ({ url, body }) => {
    if (url.pathname !== "/v1/rows") return { status: 404, json: { code: "not_found" } };
    const { head, keys, values } = oldest.proof;
    const asked = JSON.parse(body).map((key: string) => values[keys.indexOf(key)]);
    return { status: 200, json: { head, values: asked } };
  });
  const [indexer, down] = [await saying(context, oldest), await serve(context, async () => null)];
  assert.deepEqual(await through(forgetful, [down, indexer]).withdrawal(0), oldest.item);
  assert.equal(await through(forgetful, [down]).withdrawal(0), null);
});

test("an indexer can't keep an open withdrawal off the first page by ending it early", async (context) => {
  const [page, paging] = [structuredClone(withdrawals[1]), { cursor: "3", limit: 2 }];
  page.next_cursor = String(page.items.pop().id);
  const [liar, honest] = [await saying(context, page), await saying(context, withdrawals[1])];
  const { items } = await through(honest, [liar]).withdrawals(account, paging);
  assert.deepEqual(items, withdrawals[1].items);
});

test("an indexer can't list one crossing on two pages", async (context) => {
  const repeater = through(await saying(context, deposits[0]));
  const { next_cursor: cursor } = await repeater.deposits(account);
  await assert.rejects(repeater.deposits(account, { cursor }), ProofError);

  // An empty cursor would start the list again.
  for (const [kind, pages] of [
    ["deposits", deposits],
    ["withdrawals", withdrawals],
  ] as const) {
    const looper = through(await saying(context, { ...pages[2], next_cursor: "" }));
    await assert.rejects(looper[kind](account, { cursor: pages[1].next_cursor }), ProofError);
  }
});

test("an indexer that has stopped following doesn't stop the updates", async (context) => {
  const { head } = deposits[0].proof;
  const later = byTheFounders(parameters.network.id, { ...head.header, height: 1_000_000 });
  const node = (shown: unknown) =>
    serve(context, async ({ url }) => {
      const page = (url.pathname.endsWith("deposits") ? deposits : withdrawals)[0];
      const list = { ...page, proof: { ...page.proof, head: shown } };
      return {
        status: 200,
        json: url.pathname === "/v1/rows" ? { head: shown, values: [] } : list,
      };
    });
  const bridge = through(await node(later), [await node(head)]);
  for await (const _ of updates(bridge, { account, limit: 2 }, AbortSignal.timeout(60_000))) break;
  assert.equal((await bridge.deposits(account)).height, 1_000_000);
});

test("the last page says whether an ended crossing was left out of any page", async (context) => {
  const isWhole = async (kind: "deposits" | "withdrawals", pages: unknown[]) => {
    let page: unknown;
    const url = await serve(context, async () => ({ status: 200, json: page }));
    const bridge = through(url, [url]);
    let last = { next_cursor: null as string | null, has_archive: false };
    for (page of pages) last = await bridge[kind](account, { cursor: last.next_cursor });
    return last.next_cursor === null && last.has_archive;
  };
  assert.ok((await isWhole("deposits", deposits)) && (await isWhole("withdrawals", withdrawals)));
  for (const [kind, pages, nth] of [
    ["deposits", deposits, 0],
    ["deposits", deposits, 1],
    ["deposits", deposits, 2],
    ["withdrawals", withdrawals, 2],
  ] as const) {
    const cut = structuredClone(pages);
    cut[nth].items.pop();
    assert.equal(await isWhole(kind, cut), false);
  }
});

test("a page names the next withdrawal that is in the state, past those in the archive", async (context) => {
  const found = [];
  for (const [nth, page] of withdrawals.entries()) {
    const paging = { cursor: withdrawals[nth - 1]?.next_cursor };
    found.push(
      (await through(await saying(context, page)).withdrawals(account, paging)).state_cursor,
    );
  }
  assert.deepEqual([withdrawals[0].next_cursor, found], ["3", ["2", null, null]]);
});
