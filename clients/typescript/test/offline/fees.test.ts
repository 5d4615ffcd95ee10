// What a payment leaves to miners, whatever the node says.

import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import { Transaction } from "@scure/btc-signer";
import { FerryError, KeelchainError } from "../../src/index.ts";
import { announcementOf, depositOutput } from "../../src/keelchain/scripts.ts";
import { keys, node, params, shop } from "../keelchain.ts";
import { doctored } from "../liar.ts";
import { vectors } from "../vectors.ts";

/** Of one input and two outputs, at the normal rate. */
const NORMAL_FEE = 1_540;
const deposits = depositOutput(announcementOf(vectors.parameters.roster, params), params, keys);

test("with no estimate a payment takes the normal rate, and keeps its change", async (context) => {
  const { wallet, chain } = await node(context, [10e8]);
  chain.estimate = { errors: ["Insufficient data or no feerate found"], blocks: 0 };
  await wallet().pay(shop, 1e6);
  assert.equal(chain.feeOf(chain.seen[0]!), NORMAL_FEE);
  chain.methods.getmempoolinfo = () => ({ mempoolminfee: 0.0003 });
  chain.mine();
  assert.equal(await wallet().paymentFee(shop, 1e6), 3 * NORMAL_FEE);
});

test("no malformed answer gets a payment signed with a fee over the cap", async (context) => {
  const { wallet, chain } = await node(context, [10e8]);
  const honest = new Map<string, any>();
  chain.meddle = (method, carryOut) => void honest.set(method, carryOut().json);
  await wallet().paymentFee(shop, 1e6);
  for (const [lied, answer] of honest) {
    for (const [lie, json] of doctored(answer)) {
      chain.meddle = (method) => (method === lied ? { status: 200, json } : undefined);
      const fee = await wallet()
        .paymentFee(shop, 1e6)
        .catch((error) => error);
      assert(
        fee instanceof FerryError || (fee >= 154 && fee <= 100 * NORMAL_FEE),
        `${lie}: ${fee}`,
      );
    }
  }
});

test("a scan that is refused as busy, or is aborted, is made again", async (context) => {
  const { wallet, chain } = await node(context);
  const answers = [
    { error: { code: -8, message: 'Scan already in progress, use action "abort" or "status"' } },
    { result: { success: false, height: 1, unspents: [] } },
  ];
  chain.meddle = () => (answers.length > 0 ? { status: 200, json: answers.shift() } : undefined);
  assert.equal(await wallet().keelchainBalance(), 5e8);
});

test("a node that wants a password, or that is no node, is reported in words", async (context) => {
  const { wallet, chain } = await node(context);
  for (const [status, words] of [
    [401, /asks for a password/],
    [502, /HTTP status 502/],
  ] as const) {
    chain.meddle = () => ({ status, json: undefined });
    await assert.rejects(wallet().keelchainBalance(), words);
    await assert.rejects(wallet().keelchainBalance(), KeelchainError);
  }
});

test("a payment pays no more than was reviewed, and is not signed once that is far too little", async (context) => {
  const { wallet, chain } = await node(context);
  const feeMax = await wallet().paymentFee(shop, 1e6);
  chain.estimate = { feerate: 0.0052 };
  const rose = { name: "FeeRoseError", fee: 80_080 };
  await assert.rejects(wallet().pay(shop, 1e6, { feeMax }), rose);
  await assert.rejects(wallet().paymentPsbt(shop, 1e6, { feeMax }), rose);
  chain.estimate = { feerate: 0.00012 };
  await wallet().pay(shop, 1e6, { feeMax });
  assert.deepEqual(
    chain.seen.map((it) => chain.feeOf(it)),
    [NORMAL_FEE],
  );
});

test("all that can be paid leaves out coins that are worth less than their fee", async (context) => {
  const { wallet, chain } = await node(context, [200_000, 581, 580, ...Array(1_000).fill(330)]);
  const most = await wallet().paymentMax(shop);
  assert.equal(most, 200_581 - 1_690);
  await wallet().pay(shop, most);
  assert.equal(chain.seen[0]!.coins.length, 2);
});

test("a payment from many coins pays the going rate exactly", async (context) => {
  const { wallet, chain } = await node(context, Array(253).fill(10_000));
  await wallet().pay(shop, await wallet().paymentMax(shop));
  const [sent] = chain.seen;
  assert.equal(chain.feeOf(sent!), 10 * Transaction.fromRaw(hex.decode(sent!.raw)).vsize);
});

test("a deposit that offers less than the next block takes says so", async (context) => {
  const { wallet, chain } = await node(context);
  await wallet().pay(deposits.address, 1e8);
  const isTooLow = async () => (await wallet().payments()).map((it) => it.is_fee_too_low);
  assert.deepEqual(await isTooLow(), [false]);
  chain.estimate = { feerate: 0.0008 };
  assert.deepEqual(await isTooLow(), [true]);
});

test("a Refund takes back only the deposit that is named, for the fee that was shown", async (context) => {
  const { wallet, chain } = await node(context);
  const outpoint = `${chain.give([1e8, 2e8], deposits.address).txid}:1`;
  chain.mine(params.refund_blocks);
  const [quote] = await wallet().refundFees(outpoint);
  assert(quote && "fee" in quote);
  chain.estimate = { feerate: 0.0052 };
  await wallet().refund(quote.unitsAVbyte, outpoint);
  assert.deepEqual(
    chain.seen.map((it) => [it.coins, chain.feeOf(it)]),
    [[[outpoint], quote.fee]],
  );
  await assert.rejects(wallet().refund(NaN), /no fee rate/);
});

test("a wallet with more coins than a transaction holds is told so", async (context) => {
  const { wallet } = await node(context, Array(1_750).fill(1e6));
  await assert.rejects(wallet().pay(shop, 1_720e6), /at most 1700 of the wallet's 1750 outputs/);
});
