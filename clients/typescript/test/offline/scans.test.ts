// A relay answers a large scan in pages.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Keelchain } from "../../src/keelchain/client.ts";
import { node } from "../keelchain.ts";

/** A relay with one output on each page. A block comes between pages, and holds the third. */
function relayWith(pages: number): Keelchain {
  const keelchain = new Keelchain("relay");
  keelchain.call = async (method: string, params: any[] = []): Promise<any> => {
    if (method !== "scantxoutset") return params[0];
    const vout = params[2] ? params[2].vout + 1 : 0;
    const found = {
      txid: "11".repeat(32),
      vout,
      amount: 1,
      height: vout === 2 ? 11 : 9,
      scriptPubKey: "51",
    };
    const next_after = vout + 1 < pages ? { txid: "11".repeat(32), vout } : undefined;
    return { success: true, height: 10 + vout, unspents: [found], next_after };
  };
  return keelchain;
}

test("a scan reads every page, as of the first one's tip", async () => {
  const { height, unspents } = await relayWith(4).scan([Uint8Array.of(0x51)]);
  assert.deepEqual([height, unspents.map((it) => it.vout)], [10, [0, 1, 3]]);
});

test("a relay can't keep a scan going for ever", async () => {
  await assert.rejects(relayWith(Infinity).scan([Uint8Array.of(0x51)]), /too many pages/);
});

test("a relay is asked to leave small outputs out only by a scan that wants none", async (context) => {
  for (const [valueMin, amount_min] of [[0], [100_000, 0.001]]) {
    const relay = relayWith(2);
    const { mock } = context.mock.method(relay, "call");
    await relay.scan([Uint8Array.of(0x51)], valueMin);
    assert.equal((mock.calls[1]!.arguments[1] as any[])[2].amount_min, amount_min);
  }
});

test("holdings say so if the mempool couldn't be read", async (context) => {
  const { wallet, chain } = await node(context);
  assert.equal((await wallet().keelchainHoldings()).isWhole, true);
  chain.meddle = (method) =>
    method === "getdescriptoractivity" ? { status: 502, json: {} } : undefined;
  const { balance, isWhole } = await wallet().keelchainHoldings();
  assert.deepEqual([balance, isWhole], [5e8, false]);
});
