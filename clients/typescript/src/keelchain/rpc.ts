// Bitcoin Core's answers, as far as this client reads them. Amounts come out in units.

import * as v from "valibot";
import { UNITS_PER_COIN } from "../amounts.ts";

const COINS_MAX = 21_000_000;

export const whole = v.pipe(v.number(), v.safeInteger(), v.minValue(0));
export const bytes = v.pipe(v.string(), v.regex(/^([0-9a-f]{2})*$/, "Expected hexadecimal"));
export const hash = v.pipe(bytes, v.length(64));
const units = v.pipe(
  v.number(),
  v.minValue(0),
  v.maxValue(COINS_MAX),
  v.transform((coins) => Math.round(coins * UNITS_PER_COIN)),
);
const outpoint = { txid: hash, vout: whole };

export const ANSWERS = {
  getblockcount: whole,
  /** A node that has seen too few blocks gives `errors` in place of `feerate`. */
  estimatesmartfee: v.object({ feerate: v.optional(units) }),
  getmempoolinfo: v.object({ mempoolminfee: units }),
  sendrawtransaction: hash,
  scantxoutset: v.object({
    /** False if the scan was aborted, and so has only some of the outputs. */
    success: v.boolean(),
    height: whole,
    unspents: v.array(v.object({ ...outpoint, amount: units, height: whole, scriptPubKey: bytes })),
    /** What to ask a relay for next. A node never gives it. */
    next_after: v.optional(v.object(outpoint)),
  }),
  gettxspendingprevout: v.array(
    v.object({ ...outpoint, spendingtxid: v.optional(hash), blockhash: v.optional(hash) }),
  ),
  gettxout: v.nullable(v.object({ value: units, scriptPubKey: v.object({ hex: bytes }) })),
  getrawtransaction: v.object({ hex: bytes, confirmations: v.optional(whole, 0) }),
  getmempoolentry: v.object({
    ancestorsize: v.pipe(whole, v.minValue(1)),
    vsize: v.optional(v.pipe(whole, v.minValue(1)), 1),
    fees: v.object({
      ancestor: units,
      base: v.optional(units, 0),
      descendant: v.optional(units, 0),
    }),
  }),
  getdescriptoractivity: v.object({
    activity: v.array(
      v.variant("type", [
        v.object({ type: v.literal("spend") }),
        v.object({
          type: v.literal("receive"),
          ...outpoint,
          amount: units,
          output_spk: v.object({ hex: bytes }),
        }),
      ]),
    ),
  }),
};

export type Method = keyof typeof ANSWERS;
export type Answer<M extends Method> = v.InferOutput<(typeof ANSWERS)[M]>;
