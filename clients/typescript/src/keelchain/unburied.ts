// Payments that Keelchain took, and that its mempool or a reorg can still drop. Were one forgotten,
// the next payment would spend its coins: it would cancel it or, if equal, be the same transaction.

import { hex } from "@scure/base";
import type { Transaction } from "@scure/btc-signer";
import { DroppedError, FerryError } from "../errors.ts";
import { Kept, type Storage } from "../storage.ts";
import type { Hex } from "../types.ts";
import type { Keelchain, Unspent } from "./client.ts";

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

export function coinsOf(transaction: Transaction): string[] {
  return Array.from({ length: transaction.inputsLength }, (_, at) => {
    const { txid, index } = transaction.getInput(at);
    return `${hex.encode(txid!)}:${index}`;
  });
}

export class Unburied {
  readonly #kept: Kept<SentPayment[]>;

  /** `script` is the payer's. */
  constructor(
    storage: Storage,
    key: string,
    private readonly burialBlocks: number,
    private readonly keelchain: Keelchain,
    private readonly script: Uint8Array,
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

  /** The first coin of each payment of just this amount to `payee` that was given up. */
  givenUpCoins(payee: Hex, amount: number): string[] {
    const isEqual = (it: SentPayment) => it.isGivenUp && it.payee === payee && it.amount === amount;
    return this.#kept
      .get()
      .filter(isEqual)
      .map((it) => it.coins[0]!);
  }

  /** A coin, and those that its payment and that one's own parents spend, if they are kept here. */
  lineOf(coin: string): string[] {
    const parent = this.#kept.get().find((it) => coin.startsWith(it.txid));
    return [coin, ...(parent?.coins.flatMap((it) => this.lineOf(it)) ?? [])];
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

  /** The payments that were given up, and whose coins nothing spends yet. */
  async givenUp(): Promise<SentPayment[]> {
    return this.#kept.get().some((it) => it.isGivenUp) ? (await this.#judge()).givenUp : [];
  }

  /** The payer's coins, and the payments that were dropped. It forgets the buried ones. */
  async look(): Promise<{ unspents: Unspent[]; dropped: SentPayment[] }> {
    const first = await this.#judge();
    if (first.dropped.length === 0) return first;
    // A scan takes two calls, and a payment that is mined between them shows in neither.
    const { unspents, dropped } = await this.#judge();
    const isSuspect = ({ txid }: SentPayment) => first.dropped.some((it) => it.txid === txid);
    return { unspents, dropped: dropped.filter(isSuspect) };
  }

  async #judge() {
    const { height, unspents } = await this.keelchain.scan([this.script]);
    const spenders = new Map(unspents.map((it) => [`${it.txid}:${it.vout}`, it.spender]));
    // A coin that a reorg has undone is missing too, but nothing spends it.
    const missing = this.#kept
      .get()
      .flatMap((it) => it.coins)
      .filter((it) => !spenders.has(it));
    const found = await this.keelchain.spenders(missing);
    const undone = new Set(missing.filter((_, at) => !found[at]));
    const isUnmined = (sent: SentPayment) =>
      sent.coins.every((it) => spenders.has(it) || undone.has(it));
    const isDropped = (sent: SentPayment) =>
      isUnmined(sent) && !sent.coins.some((it) => spenders.get(it));
    const kept = this.#kept
      .get()
      .map((it) => ({ ...it, spentBy: isUnmined(it) ? undefined : (it.spentBy ?? height) }))
      .filter((it) => height - (it.spentBy ?? height) < this.burialBlocks);
    if (!this.isEmpty) this.#kept.set(kept);
    const lost = kept.filter(isDropped);
    const givenUp = lost.filter((it) => it.isGivenUp);
    return { unspents, dropped: lost.filter((it) => !it.isGivenUp), givenUp };
  }
}
