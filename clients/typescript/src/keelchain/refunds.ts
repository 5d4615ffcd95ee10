// Finding deposits and taking them back, with nothing but a Keelchain node.

import { hex } from "@scure/base";
import { OP } from "@scure/btc-signer";
import { equalBytes } from "@scure/btc-signer/utils.js";
import { FerryError, messageOf } from "../errors.ts";
import type { Keys } from "../keys.ts";
import type { Hex, Params } from "../types.ts";
import type { Keelchain, Unspent } from "./client.ts";
import type { DepositOutput } from "./scripts.ts";
import {
  type Draft,
  exported,
  feeOf,
  outpointOf,
  refund,
  signed,
  type Unsigned,
} from "./transactions.ts";

/** The first byte of a witness's last item, if that is an annex and no control block. */
const ANNEX_TAG = 0x50;

/** A payment to a deposit address that no block has swept or refunded. */
export interface Payment {
  outpoint: string;
  value: number;
  /** Null while it is in the mempool. */
  mined_height: number | null;
  refund_height: number | null;
  refundable: boolean;
  /** What spends it in the mempool. */
  spender: { txid: Hex; is_refund: boolean; confirmations: number } | null;
  /** Whether it waits in the mempool at less than the going rate, so that no wait can be given. */
  is_fee_too_low: boolean;
  /** Present if it pays one of the user's fast addresses. */
  fast?: true;
}

type Attempt<T> = { outpoint: string } & (T | { error: string });
export type Refund = Attempt<{ txid: Hex }>;
export type UnsignedRefund = Attempt<Unsigned>;
export type RefundQuote = Attempt<{ fee: number; unitsAVbyte: number }>;

interface Refunding {
  unitsAVbyte?: number;
  /** The one deposit to take back. */
  outpoint?: string;
}

/** One user's deposit addresses, under every roster that is known. */
export class Deposits {
  constructor(
    private readonly keelchain: Keelchain,
    readonly outputs: DepositOutput[],
    private readonly params: Params,
  ) {}

  async list(): Promise<Payment[]> {
    const scripts = this.outputs.map((output) => output.script);
    // The mempool comes first, so that a payment that is mined meanwhile is in one or both.
    const waiting = await this.keelchain.unconfirmed(scripts).catch(() => []);
    const { height, unspents } = await this.keelchain.scan(scripts);
    const found = new Map([...waiting, ...unspents].map((coin) => [outpointOf(coin), coin]));
    const described = [...found].map(async ([outpoint, coin]) => ({
      outpoint,
      value: coin.value,
      mined_height: coin.height,
      refund_height: this.#due(coin),
      refundable: height >= (this.#due(coin) ?? Infinity),
      spender: await this.#spender(coin),
      is_fee_too_low: await this.#isUnderpaying(coin),
      ...(this.#outputOf(coin)?.choices.fast && { fast: true as const }),
    }));
    return Promise.all(described);
  }

  /** A deposit that has timed out, whether or not a Refund has spent it. A swept one is null. */
  async timedOut(outpoint: string): Promise<Payment | null> {
    const [txid = "", vout] = outpoint.split(":");
    const found = await this.keelchain.transaction(txid).catch((error) => {
      if (!/No such mempool or blockchain/.test(error.message)) throw error;
    });
    const output = found?.outputs[Number(vout)];
    if (!found || !output || found.confirmations < this.params.refund_blocks) return null;
    if (!this.outputs.some((it) => equalBytes(it.script, output.script))) return null;
    const [spent] = await this.keelchain.spenders([outpoint]);
    const spender = spent ? await spendOf(this.keelchain, spent.txid, outpoint) : null;
    if (spender && !spender.is_refund) return null;
    const height = (await this.keelchain.height()) - found.confirmations + 1;
    const [value, refund_height] = [Number(output.amount), this.#due({ height })];
    const heights = { mined_height: height, refund_height };
    return {
      outpoint,
      value,
      ...heights,
      refundable: !spent?.isMined,
      spender,
      is_fee_too_low: false,
    };
  }

  /** Sends a Refund for each deposit that has timed out. */
  refund(keys: Keys, refunding: Refunding): Promise<Refund[]> {
    return this.#eachDue(keys, refunding, async (draft, coin) => {
      const transaction = await signed(keys, draft);
      const isWaiting = coin.spender === transaction.id;
      if (!isWaiting) await this.keelchain.send(transaction.hex);
      return { txid: transaction.id };
    });
  }

  refundPsbts(keys: Keys, refunding: Refunding): Promise<UnsignedRefund[]> {
    return this.#eachDue(keys, refunding, async (draft) => exported(keys, draft));
  }

  async refundFees(keys: Keys, { outpoint }: Refunding): Promise<RefundQuote[]> {
    const unitsAVbyte = (await this.keelchain.feeRate(this.params)) / 1_000;
    const quote = async (draft: Draft) => ({ fee: feeOf(draft), unitsAVbyte });
    return this.#eachDue(keys, { unitsAVbyte, outpoint }, quote);
  }

  /** One that fails holds up no other. */
  async #eachDue<T>(
    keys: Keys,
    { unitsAVbyte, outpoint: only }: Refunding,
    use: (draft: Draft, coin: Unspent) => Promise<T>,
  ) {
    if (unitsAVbyte !== undefined && !(unitsAVbyte >= 1))
      throw new FerryError(`${unitsAVbyte} is no fee rate: give 1 unit a vbyte or more`);
    const { height, unspents } = await this.keelchain.scan(this.outputs.map((it) => it.script));
    const feeRate = unitsAVbyte
      ? Math.round(unitsAVbyte * 1_000)
      : await this.keelchain.feeRate(this.params);
    const attempts: Attempt<T>[] = [];
    for (const coin of unspents.filter((coin) => height >= (this.#due(coin) ?? Infinity))) {
      const outpoint = outpointOf(coin);
      if (outpoint !== (only?.toLowerCase() ?? outpoint)) continue;
      const output = this.#outputOf(coin)!;
      try {
        const draft = refund(keys, { coin, output, blocks: this.params.refund_blocks }, feeRate);
        attempts.push({ outpoint, ...(await use(draft, coin)) });
      } catch (error) {
        attempts.push({ outpoint, error: messageOf(error) });
      }
    }
    return attempts;
  }

  #outputOf(coin: Unspent): DepositOutput | undefined {
    return this.outputs.find(({ script }) => hex.encode(script) === coin.script);
  }

  #due({ height }: Pick<Unspent, "height">): number | null {
    return height === null ? null : height + this.params.refund_blocks - 1;
  }

  async #spender(coin: Unspent): Promise<Payment["spender"]> {
    if (coin.spender === null) return null;
    return spendOf(this.keelchain, coin.spender, outpointOf(coin)).catch(() => null);
  }

  /** Whether a payment in the mempool offers less than the next block takes. */
  async #isUnderpaying({ txid, height }: Unspent): Promise<boolean> {
    if (height !== null) return false;
    const rates = [
      this.keelchain.feeRatePaidBy(txid),
      this.keelchain.feeRate(this.params),
    ] as const;
    // It may have been mined since it was listed.
    return Promise.all(rates).then(
      ([paid, going]) => paid < going,
      () => false,
    );
  }
}

/**
 * Whether the transaction `txid`, which spends the deposit at `outpoint`, is its Refund. Only that
 * path's leaf ends in a timelock. The input's nSequence shows nothing, since any spend can copy it.
 */
export async function spendOf(keelchain: Keelchain, txid: Hex, outpoint: string) {
  const { inputs, witnesses, confirmations } = await keelchain.transaction(txid);
  const nth = inputs.findIndex((input) => `${hex.encode(input.txid)}:${input.index}` === outpoint);
  const witness = witnesses?.[nth] ?? [];
  const leaf = witness.at(witness.at(-1)?.[0] === ANNEX_TAG ? -3 : -2);
  return {
    txid,
    is_refund: witness.length > 2 && leaf?.at(-1) === OP.CHECKSEQUENCEVERIFY,
    confirmations,
  };
}
