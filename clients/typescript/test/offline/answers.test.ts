import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Bridge, jsonOf, ProofError, UnreachableError } from "../../src/index.ts";
import { serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

test("an answer that never ends, or that is all empty objects, is hung up on", async () => {
  let isCancelled = false;
  const endless = new ReadableStream({
    pull: (stream) => stream.enqueue(new Uint8Array(1 << 16).fill(32)),
    cancel: () => void (isCancelled = true),
  });
  await assert.rejects(jsonOf(new Response(endless)), ProofError);
  assert.ok(isCancelled);
  await assert.rejects(jsonOf(new Response(`[${"{},".repeat(200_000)}0]`)), ProofError);
});

/** The payments that are read from an indexer which gives the same page whatever it is asked. */
async function paymentsFrom(context: TestContext, items: object[], next_cursor: string | null) {
  const json = { items, next_cursor, height: 20, gaps: [] };
  const index_urls = [await serve(context, async () => ({ status: 200, json }))];
  const file = { ...vectors.parameters, quay_urls: [], index_urls, keelchain_url: "" };
  const seen: string[] = [];
  await assert.rejects(async () => {
    const payments = new Bridge(file).history.payments("shop", null, { trustIndexers: true });
    for await (const { request } of payments) assert.ok(seen.push(request) < 10);
  }, UnreachableError);
  return seen;
}

test("an indexer can't give a payment twice, page for ever, or give words for an amount", async (context) => {
  const payment = { height: 3, cursor: "3-1", to: "shop", amount: 5, request: "a" };
  const next = { ...payment, height: 4, cursor: "4-1", request: "b" };
  assert.deepEqual(await paymentsFrom(context, [payment, next], "4-1"), ["a"]);
  assert.deepEqual(await paymentsFrom(context, [payment, payment], null), []);
  assert.deepEqual(await paymentsFrom(context, [{ ...payment, amount: "5" }], null), []);
  assert.deepEqual(await paymentsFrom(context, [], "3-1"), []);
});
