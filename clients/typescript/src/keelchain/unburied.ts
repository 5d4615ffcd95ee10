// Payments that Keelchain took, and that its mempool or a reorg can still drop. Were one forgotten,
// the next payment would spend its coins: it would cancel it or, if equal, be the same transaction.

import { hex } from "@scure/base";
import type { Transaction } from "@scure/btc-signer";
import { DroppedError, FerryError } from "../errors.ts";
import { Kept, type Storage } from "../storage.ts";
import type { Hex } from "../types.ts";
import type { Unspent } from "./client.ts";

export interface SentPayment {
  txid: Hex;
  amount: number;
  /** The script that it pays. */
  payee: Hex;
  /** The outpoints that it spends. */
  coins: string[];
  transaction: Hex;
  /** A height by which a block had spent one of its coins. */
  spentBy?: number;
  /** Whether it was dropped, and its payer has chosen not to send it again. */
  isGivenUp?: boolean;
}

interface Scan {
  height: number;
  unspents: Unspent[];
}

export function coinsOf(transaction: Transaction): string[] {
  return Array.from({ length: transaction.inputsLength }, (_, at) => {
    const { txid, index } = transaction.getInput(at);
    return `${hex.encode(txid!)}:${index}`;
  });
}

export class Unburied {
  readonly #kept: Kept<SentPayment[]>;

  /** `scan` finds the payer's coins. */
  constructor(
    storage: Storage,
    key: string,
    private readonly burialBlocks: number,
    private readonly scan: () => Promise<Scan>,
  ) {
    this.#kept = new Kept(storage, key, []);
  }

  get isEmpty(): boolean {
    return this.#kept.get().length === 0;
  }

  add(signed: Transaction): void {
    const { script, amount } = signed.getOutput(0);
    const sent = {
      txid: signed.id,
      amount: Number(amount),
      payee: hex.encode(script!),
      coins: coinsOf(signed),
      transaction: hex.encode(signed.extract()),
    };
    this.#kept.set([...this.#kept.get().filter((it) => it.txid !== sent.txid), sent]);
  }

  giveUp(txid: Hex): void {
    this.#kept.set(
      this.#kept.get().map((it) => (it.txid === txid ? { ...it, isGivenUp: true } : it)),
    );
  }

  isGivenUp(txid: Hex): boolean {
    return this.#kept.get().some((it) => it.txid === txid && it.isGivenUp);
  }

  /** Throws if a transaction that was signed elsewhere would replace an earlier payment, or be it. */
  async checkNew(signed: Transaction): Promise<void> {
    const [coins, { unspents, dropped }] = [coinsOf(signed), await this.look()];
    const lost = dropped.find((it) => it.coins.some((coin) => coins.includes(coin)));
    if (lost) throw new DroppedError(lost.txid);
    const spent = unspents.find((it) => it.spender && coins.includes(`${it.txid}:${it.vout}`));
    if (!spent) return;
    const how =
      spent.spender === signed.id
        ? "is this very transaction, and was sent before"
        : "spends the same coins";
    throw new FerryError(
      `no new payment was made: ${spent.spender} ${how}. To make another, export a new PSBT`,
    );
  }

  /** The payer's coins, and the payments that were dropped. It forgets the buried ones. */
  async look(): Promise<{ unspents: Unspent[]; dropped: SentPayment[] }> {
    const first = this.#judge(await this.scan());
    if (first.dropped.length === 0) return first;
    // A scan takes two calls, and a payment that is mined between them shows in neither.
    const { unspents, dropped } = this.#judge(await this.scan());
    const isSuspect = ({ txid }: SentPayment) => first.dropped.some((it) => it.txid === txid);
    return { unspents, dropped: dropped.filter(isSuspect) };
  }

  #judge({ height, unspents }: Scan) {
    const free = unspents.filter((coin) => coin.spender === null);
    const isAmong = (coins: Unspent[]) => {
      const outpoints = new Set(coins.map(({ txid, vout }) => `${txid}:${vout}`));
      return (sent: SentPayment) => sent.coins.every((coin) => outpoints.has(coin));
    };
    const isUnmined = isAmong(unspents);
    const kept = this.#kept
      .get()
      .map((it) => ({ ...it, spentBy: isUnmined(it) ? undefined : (it.spentBy ?? height) }))
      .filter((it) => height - (it.spentBy ?? height) < this.burialBlocks);
    if (!this.isEmpty) this.#kept.set(kept);
    return { unspents, dropped: kept.filter(isAmong(free)).filter((it) => !it.isGivenUp) };
  }
}
