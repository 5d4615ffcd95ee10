import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { hex } from "@scure/base";
import type { TransferItem } from "../../src/index.ts";
import { blob, id32, join, varint } from "../../src/quay/codec.ts";
import { historyAt, indexer, proofOf, SHOP, transfer } from "../ledger.ts";
import { forward, serve } from "../liar.ts";

const LANDED = Array.from({ length: 40 }, (_, nth) => transfer(`3-${nth + 1}`, nth + 1));
const FORGED = transfer("3-41", 1_000);

/** Reads from an indexer that lists `listed`, and says that the block accepted just `whole`. */
async function read(context: TestContext, listed: TransferItem[], whole: TransferItem[]) {
  const [lists, seen] = [await indexer(context, listed, LANDED), { payments: 0, proofs: 0 }];
  const leaves = whole.map((it) => join(id32(it.request), blob(Uint8Array.of(0, 0))));
  const encoded_outcomes = hex.encode(join(varint(leaves.length), ...leaves));
  const url = await serve(context, async (call) => {
    const [, id] = /request\/(\w+)\/proof$/.exec(call.url.pathname) ?? [];
    const proof = id && proofOf(id, LANDED);
    if (!proof) return forward(lists, call);
    seen.proofs++;
    return { status: 200, json: { ...proof, encoded_outcomes } };
  });
  for await (const _ of historyAt(url).payments(SHOP)) seen.payments++;
  return seen;
}

test("a block's many payments are proven by a few calls", async (context) => {
  assert.deepEqual(await read(context, LANDED, LANDED), { payments: 40, proofs: 9 });
});

test("a payment that is slipped into a block's outcomes is not believed", async (context) => {
  const listed = [...LANDED, FORGED];
  for (const whole of [listed, listed.slice(1), [FORGED], [...listed, FORGED]])
    await assert.rejects(read(context, listed, whole), /nobody proves payment/);
});

test("after a false list of outcomes, each payment is proven by itself", async (context) => {
  assert.deepEqual(await read(context, LANDED, LANDED.slice(1)), { payments: 40, proofs: 41 });
});
