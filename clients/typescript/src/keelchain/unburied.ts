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
  /** Whether it spends an output of a payment that can never be mined. */
  isOrphan?: boolean;
  /** Whether it was given up, and an equal payment was then made. */
  isRemade?: boolean;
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
    const others = this.#kept.get().filter((it) => it.txid !== sent.txid);
    const equals = others.filter(
      (it) => it.isGivenUp && !it.isRemade && it.payee === sent.payee && it.amount === sent.amount,
    );
    const isExcluded = (it: SentPayment) =>
      it.coins.flatMap((coin) => this.lineOf(coin)).some((coin) => sent.coins.includes(coin));
    const remade = equals.find(isExcluded) ?? equals[0];
    this.#kept.set([...others.map((it) => (it === remade ? { ...it, isRemade: true } : it)), sent]);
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
    const { spenders, unmined } = await this.#spendsOfKept(unspents);
    // Payments whose coins, or whose parents' coins, another has spent: so far, and for good.
    const [displaced, dead] = [new Set<Hex>(), new Set<Hex>()];
    const kept: SentPayment[] = [];
    for (const sent of this.#kept.get()) {
      const isHeirOf = (txids: Set<Hex>) => sent.coins.some((it) => txids.has(it.split(":")[0]!));
      const spentBy = sent.coins.every((it) => unmined.has(it))
        ? undefined
        : (sent.spentBy ?? height);
      const isBuried = height - (spentBy ?? height) >= this.burialBlocks;
      const hasRival = sent.coins.some((it) => (spenders.get(it) ?? sent.txid) !== sent.txid);
      const isOrphan = sent.isOrphan || isHeirOf(dead);
      if (hasRival || isHeirOf(displaced)) displaced.add(sent.txid);
      if ((hasRival && isBuried) || isOrphan) dead.add(sent.txid);
      if (!isBuried && !(isOrphan && sent.isGivenUp)) kept.push({ ...sent, spentBy, isOrphan });
    }
    if (!this.isEmpty) this.#kept.set(kept);
    const lost = kept.filter((sent) =>
      sent.coins.every((it) => unmined.has(it) && !spenders.get(it)),
    );
    const givenUp = lost.filter((it) => it.isGivenUp && !it.isRemade && !displaced.has(it.txid));
    return { unspents, dropped: lost.filter((it) => !it.isGivenUp), givenUp };
  }

  /** A scan lacks a coin that a block has spent, but also one that a reorg has undone. */
  async #spendsOfKept(unspents: Unspent[]) {
    const spenders = new Map(unspents.map((it) => [`${it.txid}:${it.vout}`, it.spender]));
    const unmined = new Set(spenders.keys());
    const missing = this.#kept
      .get()
      .flatMap((it) => it.coins)
      .filter((it) => !unmined.has(it));
    const found = await this.keelchain.spenders(missing);
    missing.forEach((coin, at) => {
      spenders.set(coin, found[at]?.txid ?? null);
      if (!found[at]?.isMined) unmined.add(coin);
    });
    return { spenders, unmined };
  }
}
