// Anyone can post an announcement, and a relay passes on only so much.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { schnorr } from "@noble/curves/secp256k1.js";
import { hex } from "@scure/base";
import { RawTx, Transaction } from "@scure/btc-signer";
import { Bridge, KeelchainError, Keys, newMnemonic } from "../../src/index.ts";
import { POSTING_PRICE } from "../../src/keelchain/announcements.ts";
import { announcementScript, depositOutput, announcementOf } from "../../src/keelchain/scripts.ts";
import { serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

/** As in crates/support/web/src/keelchain.rs. */
const [BODY_BYTES_MAX, REPLY_BYTES_MAX] = [256 << 10, 2 << 20];
const [POSTING, DEPOSIT, DUST] = ["11".repeat(32), "22".repeat(32), "44".repeat(32)];

const keys = Keys.fromMnemonic(newMnemonic());
const { params } = vectors.parameters.settings;
const founders = announcementOf(vectors.parameters.roster, params);
const jointKey = schnorr.keygen().publicKey;
const announcement = (number: number) => ({
  jointKey,
  rescueRoot: hex.decode(number.toString(16).padStart(64, "0")),
});

/** A wallet behind a relay, with one deposit due under `paid`, and this much at the announcement script. */
async function wallet(
  context: TestContext,
  paid = founders,
  { dust = 1, announcements = 0, price = POSTING_PRICE, feerate = 0.0001, sent = [] as string[] },
) {
  const coin = (script: Uint8Array, txid: string, vout: number, units: number) => {
    return { txid, vout, amount: units / 1e8, height: 1, scriptPubKey: hex.encode(script) };
  };
  const postingScript = announcementScript(founders);
  const coins = Array.from({ length: dust }, (_, vout) => coin(postingScript, DUST, vout, 330));
  coins.push(coin(depositOutput(paid, params, keys).script, DEPOSIT, 0, 1e8));
  const outputs = Array.from({ length: announcements }, (_, number) => {
    coins.push(coin(postingScript, POSTING, 2 * number, price));
    const script = Uint8Array.of(0x6a, 64, ...jointKey, ...announcement(number).rescueRoot);
    return [
      { script: postingScript, amount: BigInt(price) },
      { script, amount: 0n },
    ];
  }).flat();
  const inputs = [
    { txid: new Uint8Array(32), index: 0, finalScriptSig: new Uint8Array(), sequence: 0 },
  ];
  const posting = RawTx.encode({ version: 2, lockTime: 0, segwitFlag: false, inputs, outputs });
  const results: Record<string, (given: any[]) => unknown> = {
    scantxoutset: ([, asked]) => ({
      success: true,
      height: 10_000,
      unspents: coins.filter((coin) => asked.includes(`raw(${coin.scriptPubKey})`)),
    }),
    gettxspendingprevout: ([outpoints]) => outpoints,
    getdescriptoractivity: () => ({ activity: [] }),
    getrawtransaction: () => ({ hex: hex.encode(posting) }),
    estimatesmartfee: () => ({ feerate }),
    sendrawtransaction: ([encoded]) => (sent.push(encoded), "33".repeat(32)),
  };
  const keelchain_url = await serve(context, async ({ body }) => {
    const { method, params } = JSON.parse(body);
    const json = { result: results[method]!(params) };
    const fits = body.length <= BODY_BYTES_MAX && JSON.stringify(json).length <= REPLY_BYTES_MAX;
    return fits ? { status: 200, json } : { status: 400, json: { message: "too large" } };
  });
  return new Bridge({ ...vectors.parameters, quay_urls: [], keelchain_url }).wallet(keys);
}

const floods = {
  "dust on the board": [announcement(0), { dust: 4_000, announcements: 1 }],
  "false signposts": [announcement(3_599), { announcements: 3_600 }],
  "a board too large to read": [founders, { dust: 15_000 }],
} as const;

for (const [flood, [paid, posted]] of Object.entries(floods)) {
  test(`a deposit is found and refunded despite ${flood}`, async (context) => {
    const sent: string[] = [];
    const victim = await wallet(context, paid, { ...posted, sent });
    const listed = (await victim.payments()).map((payment) => payment.outpoint);
    assert.deepEqual(listed, [`${DEPOSIT}:0`]);
    const refunds = await victim.refund();
    const txid = Transaction.fromRaw(hex.decode(sent[0]!), { allowUnknownInputs: true }).id;
    assert.deepEqual(refunds, [{ outpoint: `${DEPOSIT}:0`, txid }]);
  });
}

test("with the board unread, it doesn't say that nothing is due", async (context) => {
  const victim = await wallet(context, announcement(0), { dust: 15_000, announcements: 1 });
  await assert.rejects(victim.refund(), KeelchainError);
});

test("a signpost that didn't pay the board's price costs a wallet nothing", async (context) => {
  const victim = await wallet(context, announcement(0), {
    announcements: 1,
    price: POSTING_PRICE - 1,
  });
  assert.deepEqual(await victim.payments(), []);
});

test("a Refund pays no more than the cap, whatever the node suggests", async (context) => {
  const sent: string[] = [];
  await (await wallet(context, founders, { feerate: 5, sent })).refund();
  assert(RawTx.decode(hex.decode(sent[0]!)).outputs[0]!.amount > 99_800_000n);
});

test("a Refund pays the rate that its user names, even over the cap", async (context) => {
  const sent: string[] = [];
  await (await wallet(context, founders, { sent })).refund(2_000);
  assert.equal(RawTx.decode(hex.decode(sent[0]!)).outputs[0]!.amount, 100_000_000n - 145n * 2_000n);
});
