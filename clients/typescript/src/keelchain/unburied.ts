// The payments that were signed, each until a spend of its coins is buried. Anyone who saw one can
// have it mined up to then, so whatever replaces it must conflict with it.

import { hex } from "@scure/base";
import { RawTx, Transaction } from "@scure/btc-signer";
import type { Addresses } from "../addresses.ts";
import { FerryError } from "../errors.ts";
import { Kept, type Storage } from "../storage.ts";
import type { Hex } from "../types.ts";
import type { Keelchain, Spender, Unspent } from "./client.ts";
import { findMarked, markerIn } from "./markers.ts";
import { addressOf } from "./scripts.ts";
import { outpointOf } from "./transactions.ts";

export interface SentPayment {
  txid: Hex;
  amount: number;
  /** The script that it pays. */
  payee: Hex;
  /** The outpoints that it spends. */
  coins: string[];
  transaction: Hex;
  /** The script that marks its key, if an earlier release made it with one. */
  marker?: Hex;
  /** What its first version paid, if a higher fee has come out of that. */
  firstAmount?: number;
  /** A height by which a block had settled it. A reorg may have moved that since. */
  spentBy?: number;
  /** Whether a look has found it in a block, even one that a reorg has undone since. */
  wasMined?: boolean;
  /** When it was signed, in milliseconds of Unix time. */
  signedMs?: number;
  /** Whether its payer takes it as not made: it was given up, or no node was seen to take it. */
  isGivenUp?: boolean;
  /** Whether its payer has been told that nothing can conflict with it. */
  isExcused?: boolean;
  /** Whether its payer gave it up, and so may be paying its payee anew, at any address. */
  isCancelled?: boolean;
  /** What its cancellation pays miners. */
  cancellationFee?: number;
}

export function sentPaymentOf(signed: Transaction): SentPayment {
  const { script, amount } = signed.getOutput(0);
  const coins = Array.from({ length: signed.inputsLength }, (_, at) => {
    const { txid, index } = signed.getInput(at);
    return `${hex.encode(txid!)}:${index}`;
  });
  const [payee, transaction] = [hex.encode(script!), signed.hex];
  const marker = markerIn(RawTx.decode(hex.decode(transaction)).outputs);
  return {
    txid: signed.id,
    amount: Number(amount),
    payee,
    coins,
    transaction,
    ...(marker && { marker }),
  };
}

/** A Keelchain payment, in whichever version counts. Only `buried` and `given_up` are final. */
export interface ListedPayment extends Pick<
  SentPayment,
  "txid" | "amount" | "cancellationFee" | "signedMs"
> {
  address: string;
  state: "waiting" | "mined" | "buried" | "dropped" | "giving_up" | "given_up";
  /**
   * Set while the payment, or its cancellation, waits in the mempool. If true, call `speedUp` for a
   * payment that is `waiting`, and `giveUp` again for one that is `giving_up`.
   */
  isFeeTooLow?: boolean;
}

export interface DroppedPayment extends SentPayment {
  /** Another transaction that has spent its coins, so that it can only be given up. */
  rival?: { txid: Hex; isCancellation: boolean };
  /** If a lender has advanced it: what its coins hold, which no other payment may spend. */
  reservedValue?: number;
}

/** Another transaction that has a payment's marker, or that spends its coins and makes it. */
interface Other extends Spender {
  /** What it pays the payee, if it is a version of that payment. */
  amount?: number;
}

/** How many payments stay listed once they are final. */
const ENDED_KEPT = 100;

/** How many buried payments are remembered by txid, since a node that lags shows their coins as free. */
const BURIED_KEPT = 1_000;

/** What all versions of a payment have in common. */
const termsOf = (it: Pick<SentPayment, "payee" | "amount" | "firstAmount" | "marker">) =>
  `${it.payee} ${it.marker ?? it.firstAmount ?? it.amount}`;

const makerOf = (coin: string) => coin.split(":")[0]!;

/** Storage of the first release kept only the payee and one coin of a payment that had no answer. */
const UNKNOWN = "unknown ";

/** Whether these are one payment at two fees. */
export function areVersions(one: SentPayment, other: SentPayment): boolean {
  return termsOf(one) === termsOf(other) && one.coins.some((it) => other.coins.includes(it));
}

/** Whether a transaction only sends coins back to the `payer`, with a marker or without. */
export function isCancellation(
  { transaction }: Pick<SentPayment, "transaction">,
  payer: Addresses,
) {
  const { outputs } = RawTx.decode(hex.decode(transaction));
  return outputs.length === (markerIn(outputs) ? 2 : 1) && payer.has(outputs[0]!.script);
}

/** Each payment once, in its newest version. */
export function newestOf(all: SentPayment[]): SentPayment[] {
  return all.filter((sent, at) => !all.slice(at + 1).some((it) => areVersions(it, sent)));
}

/** Where the kept payments stood at one look at Keelchain. */
export class Standing {
  constructor(
    private readonly payer: Addresses,
    /** The payer's outputs that no block has spent, those in the mempool included. */
    readonly unspents: Unspent[],
    /** Parents come before their children. */
    readonly payments: SentPayment[],
    private readonly spenders: Map<string, Spender | undefined>,
    /** By each absent payment's txid, what another program has sent that makes it, or has its marker. */
    private readonly elsewhere: Map<Hex, Other>,
    /** The txids of the payer's newest buried payments. */
    readonly buried: Hex[],
  ) {}

  /** Whether a block or the mempool has it. */
  isPresent({ txid, coins }: SentPayment): boolean {
    const spender = this.spenders.get(coins[0]!)?.txid;
    if (!spender || !txid.startsWith(UNKNOWN)) return spender === txid;
    return !this.payments.some((it) => it.txid === spender);
  }

  /** The transactions that spend its coins, or those of its kept ancestors, in their place. */
  rivalsOf(sent: SentPayment): Spender[] {
    const family = this.#familyOf(sent).filter((it) => !this.isPresent(it));
    return family.flatMap(({ coins }) => coins.flatMap((it) => this.spenders.get(it) ?? []));
  }

  /** The kept cancellation that waits in the mempool in a payment's place. */
  waitingCancellationOf(sent: SentPayment): SentPayment | undefined {
    const rivals = this.rivalsOf(sent).filter((rival) => !rival.isMined);
    const isRival = ({ txid }: SentPayment) => rivals.some((rival) => rival.txid === txid);
    return this.payments.find((kept) => isRival(kept) && isCancellation(kept, this.payer));
  }

  /** Whether a block or the mempool has a spend of the payer's outputs of `txid`. */
  hasChild(txid: Hex): boolean {
    return this.unspents.some((coin) => coin.txid === txid && coin.spender !== null);
  }

  /** Those that are neither present nor replaced. */
  get lost(): SentPayment[] {
    return this.payments.filter((it) => this.isLost(it));
  }

  /** Whether it can still be mined, even if another copy has paid its key from other coins. */
  isLost(sent: SentPayment): boolean {
    return !this.isPresent(sent) && this.rivalsOf(sent).length === 0;
  }

  /**
   * The verdict on a payment: the transaction in a block or the mempool that does its work, whichever
   * program sent that. All else that is said of a payment follows from this.
   */
  madeBy(sent: SentPayment): Required<Other> | null {
    const own = [sent, ...this.payments.filter((it) => areVersions(it, sent))].find((it) =>
      this.isPresent(it),
    );
    if (own) return { ...own, isMined: this.spenders.get(own.coins[0]!)!.isMined };
    const found = this.elsewhere.get(sent.txid);
    return found?.amount === undefined ? null : { ...found, amount: found.amount };
  }

  /** Whether its payer takes it as not made, and yet it is, in a version that the payer hasn't sent since. */
  isRevived(sent: SentPayment): boolean {
    const made = sent.isGivenUp && this.madeBy(sent);
    if (!made || made.txid === sent.txid) return !!made;
    return !this.payments.some((it) => it.txid === made.txid);
  }

  /**
   * Whether it can be mined beside another transaction with its marker, and its payer hasn't given it
   * up. It then counts as dropped even if no node was seen to take it, so that it gets cancelled.
   */
  #isStray(sent: SentPayment): boolean {
    const isLive = !sent.isCancelled && !this.payer.has(sent.payee) && this.isLost(sent);
    return isLive && this.elsewhere.has(sent.txid);
  }

  /** Those that their payer takes as made and that aren't, and those that could use a key again. */
  get dropped(): SentPayment[] {
    const isNeedless = (sent: SentPayment) => {
      const rivals = this.rivalsOf(sent);
      const kept = this.payments.filter((it) => rivals.some(({ txid }) => txid === it.txid));
      if (!this.payer.has(sent.payee)) return kept.some((it) => termsOf(it) === termsOf(sent));
      // Any spend of its coins does a cancellation's work.
      const isDirect = sent.coins.some((it) => this.spenders.get(it));
      return isDirect || kept.some((it) => this.payer.has(it.payee));
    };
    const isOpen = (it: SentPayment) => this.isLost(it) || !(this.madeBy(it) || isNeedless(it));
    return this.payments.filter((it) => (it.isGivenUp ? this.#isStray(it) : isOpen(it)));
  }

  /** Each payment to another address once, oldest first. */
  get listed(): SentPayment[] {
    const toOthers = this.payments.filter((it) => !this.payer.has(it.payee) && it.transaction);
    const isOutdated = (sent: SentPayment) =>
      toOthers.some((it) => it !== sent && it.txid === this.madeBy(sent)?.txid);
    return newestOf(toOthers.filter((it) => !isOutdated(it)));
  }

  lineFor(sent: SentPayment): ListedPayment {
    const [made, address] = [this.madeBy(sent), addressOf(hex.decode(sent.payee))];
    const { txid, amount } = made ?? sent;
    const cancellationFee = made ? undefined : sent.cancellationFee;
    const unmade = sent.isGivenUp && !this.#isStray(sent) ? "giving_up" : "dropped";
    const state = !made ? unmade : made.isMined ? "mined" : "waiting";
    return { txid, amount, address, cancellationFee, state, signedMs: sent.signedMs };
  }

  /** A payment has ended for good once some transaction in each of these lists is buried. */
  settlersOf(sent: SentPayment): Spender[][] {
    if (this.isPresent(sent)) return [[this.spenders.get(sent.coins[0]!)!]];
    const [found, rivals] = [this.elsewhere.get(sent.txid), this.rivalsOf(sent)];
    return found?.amount === undefined ? [rivals] : [rivals, [found]];
  }

  /** The outpoints that it and its kept ancestors spend, its own first. */
  lineOf(sent: SentPayment): string[] {
    return this.#familyOf(sent).flatMap((it) => it.coins);
  }

  /**
   * A transaction that spends one of these can't be mined beside `sent`: they are the coins of its
   * line, and the outputs of its rivals and of their kept descendants.
   */
  excluding(sent: SentPayment): string[] {
    const [family, coins] = [this.#familyOf(sent), new Set(this.lineOf(sent))];
    const rivals = new Set(this.rivalsOf(sent).map((it) => it.txid));
    for (const coin of this.unspents) if (rivals.has(coin.txid)) coins.add(outpointOf(coin));
    for (const other of this.payments.filter((it) => it.transaction && !family.includes(it))) {
      if (!other.coins.some((it) => coins.has(it) || rivals.has(makerOf(it)))) continue;
      const { outputs } = RawTx.decode(hex.decode(other.transaction));
      outputs.forEach((_, vout) => coins.add(`${other.txid}:${vout}`));
    }
    return [...coins];
  }

  #familyOf(sent: SentPayment): SentPayment[] {
    const family = new Set([sent]);
    for (const { coins } of family) {
      const makers = coins.map(makerOf);
      for (const it of this.payments) if (makers.includes(it.txid)) family.add(it);
    }
    return [...family];
  }
}

export class Unburied {
  readonly #kept: Kept<SentPayment[]>;
  readonly #buried: Kept<Hex[]>;
  readonly #ended: Kept<ListedPayment[]>;

  /** `keyOf` names the payer's values in storage. */
  constructor(
    storage: Storage,
    keyOf: (name: string) => string,
    private readonly burialBlocks: number,
    private readonly keelchain: Keelchain,
    private readonly payer: Addresses,
  ) {
    this.#kept = new Kept(storage, keyOf("unburied"), []);
    this.#buried = new Kept(storage, keyOf("buried"), []);
    this.#ended = new Kept(storage, keyOf("ended"), []);
    this.#convert(new Kept(storage, keyOf("doubted"), {}));
  }

  #convert(doubted: Kept<Record<Hex, string[]>>): void {
    const entries = Object.entries(doubted.get());
    for (const [payee, coins] of entries) {
      for (const coin of coins) {
        const known = this.#kept.get().filter((it) => it.payee === payee && it.coins[0] === coin);
        const bare = { txid: UNKNOWN + coin, amount: 0, payee, coins: [coin], transaction: "" };
        if (!known.some((it) => it.isGivenUp)) this.put({ ...(known[0] ?? bare), isGivenUp: true });
      }
    }
    if (entries.length > 0) doubted.set({});
  }

  /** The payments that have lately ended, oldest first. */
  get ended(): ListedPayment[] {
    return this.#ended.get();
  }

  has(isWanted: (sent: SentPayment) => boolean): boolean {
    return this.#kept.get().some(isWanted);
  }

  /** Adds a payment, or changes the one with its txid. */
  put(sent: SentPayment): void {
    const kept = this.#kept.get();
    const at = kept.findIndex((it) => it.txid === sent.txid);
    this.#kept.set(at < 0 ? [...kept, sent] : kept.with(at, sent));
  }

  mark(
    payments: SentPayment[],
    change: Pick<SentPayment, "isGivenUp" | "isExcused" | "isCancelled" | "cancellationFee">,
  ): void {
    const txids = payments.map((it) => it.txid);
    this.#kept.set(
      this.#kept.get().map((it) => (txids.includes(it.txid) ? { ...it, ...change } : it)),
    );
  }

  /** A kept payment in the version that counts, or one that another copy of the wallet has left in the mempool. */
  async named(asked: Hex, standing: Standing): Promise<SentPayment> {
    const { payments, unspents } = standing;
    const known = payments.find((it) => it.txid === asked);
    const txid = (known && !standing.isLost(known) && standing.madeBy(known)?.txid) || asked;
    const kept = payments.find((it) => it.txid === txid);
    if (kept) return kept;
    if (known && !unspents.some((it) => it.spender === txid))
      throw new FerryError(`it is too late: that payment is made, as ${txid}`);
    if (!unspents.some((it) => it.spender === txid))
      throw new FerryError("that payment is neither dropped nor waiting for a block");
    const { confirmations: _, ...found } = await this.keelchain.transaction(txid);
    const sent = sentPaymentOf(
      Transaction.fromRaw(RawTx.encode(found), {
        allowUnknownInputs: true,
        allowUnknownOutputs: true,
      }),
    );
    const rest = found.outputs.slice(1).map((it) => hex.encode(it.script));
    if (sent.txid === txid && rest.every((it) => it === sent.marker || this.payer.has(it)))
      return known ? { ...sent, firstAmount: known.firstAmount ?? known.amount } : sent;
    throw new FerryError("another kind of wallet sent that payment, so replace it there");
  }

  /** Looks at Keelchain, and forgets the payments that are settled for good. */
  async look(): Promise<Standing> {
    const asked = this.#kept.get();
    // The mempool is read first, so that an output which is mined meanwhile is not missed by both.
    // Anyone can flood it past what a relay passes on, and that mustn't stop payments.
    const waiting = await this.payer.unconfirmed().catch(() => []);
    const { height, unspents: mined } = await this.payer.scan();
    const unspents = [
      ...new Map([...waiting, ...mined].map((it) => [outpointOf(it), it])).values(),
    ];
    const coins = [...new Set(asked.flatMap((it) => it.coins))];
    const found = await this.keelchain.spenders(coins);
    const spenders = new Map(coins.map((coin, at) => [coin, found[at]]));
    const [elsewhere, buried] = [new Map<Hex, Other>(), this.#buried.get()];
    const { payer } = this;
    const standing = new Standing(payer, unspents, asked, spenders, elsewhere, buried);
    for (const sent of asked.filter((it) => !standing.madeBy(it))) {
      const rivals = new Set(sent.coins.flatMap((it) => spenders.get(it)?.txid ?? []));
      // An earlier payment of the payer's is no version of this one, however equal.
      for (const txid of [...buried, ...asked.map((it) => it.txid)]) rivals.delete(txid);
      const marked = sent.marker && (await findMarked(this.keelchain, payer, sent.marker));
      for (const txid of marked ? [marked, ...rivals] : rivals) {
        const other = await this.#compare(txid, sent);
        if (txid === marked || other.amount !== undefined) elsewhere.set(sent.txid, other);
      }
    }

    // One that was made or displaced unexpectedly stays until its payer has been told.
    const unexpected = [
      ...asked.filter((it) => standing.isRevived(it)),
      ...standing.dropped.filter((it) => it.coins.some((coin) => spenders.get(coin))),
    ];
    const judged = new Map<Hex, Pick<SentPayment, "spentBy" | "wasMined"> | null>();
    for (const sent of asked) {
      const settlers = standing.settlersOf(sent).map((all) => all.filter((it) => it.isMined));
      const spentBy = settlers.every((all) => all.length > 0)
        ? (sent.spentBy ?? height)
        : undefined;
      let hasEnded =
        height - (spentBy ?? height) >= this.burialBlocks && !unexpected.includes(sent);
      for (const all of settlers) hasEnded &&= await this.#isAnyBuried(all);
      const wasMined = sent.wasMined || standing.madeBy(sent)?.isMined || undefined;
      judged.set(sent.txid, hasEnded ? null : { spentBy, wasMined });
    }
    const made = asked.filter((it) => judged.get(it.txid) === null && standing.isPresent(it));
    if (made.length > 0)
      this.#buried.set([...buried, ...made.map((it) => it.txid)].slice(-BURIED_KEPT));
    if ([...judged.values()].includes(null)) {
      const settled = standing.listed.filter((it) => judged.get(it.txid) === null);
      const ended = settled.map((it) => standing.lineFor(it));
      for (const it of ended) it.state = it.state === "mined" ? "buried" : "given_up";
      this.#ended.set([...this.#ended.get(), ...ended].slice(-ENDED_KEPT));
    }
    // Other calls may have changed the list during the look.
    const kept = this.#kept
      .get()
      .filter((it) => judged.get(it.txid) !== null)
      .map((it) => ({ ...it, ...judged.get(it.txid) }));
    if (asked.length > 0) this.#kept.set(kept);
    const left = kept.filter((it) => judged.has(it.txid));
    return new Standing(payer, unspents, left, spenders, elsewhere, this.#buried.get());
  }

  /** Whether any of these is deeper than a reorg can reach, at the present tip. */
  async #isAnyBuried(spenders: Spender[]): Promise<boolean> {
    for (const txid of new Set(spenders.map((it) => it.txid)))
      if ((await this.keelchain.transaction(txid)).confirmations > this.burialBlocks) return true;
    return false;
  }

  /**
   * A version of a payment has its marker or none, and pays as much. If the fee has come out of the amount,
   * it spends the same coins and leaves no change.
   */
  async #compare(txid: Hex, sent: SentPayment): Promise<Other> {
    const { inputs, outputs, confirmations } = await this.keelchain.transaction(txid);
    const coins = new Set(inputs.map((it) => `${hex.encode(it.txid)}:${it.index}`));
    const marker = markerIn(outputs);
    const mayBeLess =
      outputs.length === (marker ? 2 : 1) && sent.coins.every((it) => coins.has(it));
    const amount = outputs
      .filter((it) => hex.encode(it.script) === sent.payee && (!marker || marker === sent.marker))
      .map((it) => Number(it.amount))
      .find(
        (it) => [sent.amount, sent.firstAmount].includes(it) || (mayBeLess && it < sent.amount),
      );
    return { txid, amount, isMined: confirmations > 0 };
  }
}
