// The payments that were signed, each until a spend of its coins is buried. Anyone who saw one can
// have it mined up to then, so whatever replaces it must conflict with it.

import { hex } from "@scure/base";
import { RawTx, Transaction } from "@scure/btc-signer";
import { FerryError } from "../errors.ts";
import { Kept, type Storage } from "../storage.ts";
import type { Hex } from "../types.ts";
import type { Keelchain, Spender, Unspent } from "./client.ts";
import { markerIn } from "./markers.ts";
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
  /** The script that marks its key, if it has one. */
  marker?: Hex;
  /** What its first version paid, if a higher fee has come out of that. */
  firstAmount?: number;
  /** A height by which a block had spent one of its coins. */
  spentBy?: number;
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
export interface ListedPayment extends Pick<SentPayment, "txid" | "amount" | "cancellationFee"> {
  address: string;
  state: "waiting" | "mined" | "buried" | "dropped" | "giving_up" | "given_up";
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

/** Each payment once, in its newest version. */
export function newestOf(all: SentPayment[]): SentPayment[] {
  return all.filter((sent, at) => !all.slice(at + 1).some((it) => areVersions(it, sent)));
}

/** Where the kept payments stood at one look at Keelchain. */
export class Standing {
  constructor(
    /** The payer's script. */
    private readonly payer: Hex,
    /** The payer's mined outputs. */
    readonly unspents: Unspent[],
    /** Parents come before their children. */
    readonly payments: SentPayment[],
    private readonly spenders: Map<string, Spender | undefined>,
    /** The terms of each output of each rival which another program made. */
    private readonly terms: Map<Hex, string[]>,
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

  /** Those that are neither present nor replaced. */
  get lost(): SentPayment[] {
    return this.payments.filter((it) => !this.isPresent(it) && this.rivalsOf(it).length === 0);
  }

  /**
   * Those that their payer takes as made, and that aren't. A rival may be the same payment at a higher
   * fee if it has the same payee and amount. Any spend of its own coins does the work of a cancellation.
   */
  get dropped(): SentPayment[] {
    const isRemade = (sent: SentPayment) =>
      this.rivalsOf(sent).some(({ txid }) => {
        const kept = this.payments.find((it) => it.txid === txid);
        const isDirect = sent.coins.some((it) => this.spenders.get(it)?.txid === txid);
        const terms = kept ? [termsOf(kept)] : isDirect ? this.terms.get(txid) : [];
        const isReturned = sent.payee === this.payer && (isDirect || kept?.payee === this.payer);
        return isReturned || terms?.includes(termsOf(sent));
      });
    return this.payments.filter((it) => !it.isGivenUp && !this.isPresent(it) && !isRemade(it));
  }

  /** Each payment to another address once, oldest first. */
  get listed(): ListedPayment[] {
    const toOthers = this.payments.filter((it) => it.payee !== this.payer && it.transaction);
    const [present, { dropped }] = [toOthers.filter((it) => this.isPresent(it)), this];
    const counts = (sent: SentPayment) =>
      present.includes(sent) || !present.some((it) => areVersions(it, sent));
    const stateOf = (sent: SentPayment): ListedPayment["state"] => {
      if (dropped.includes(sent)) return "dropped";
      if (sent.isGivenUp && !present.includes(sent)) return "giving_up";
      return sent.coins.some((it) => this.spenders.get(it)?.isMined) ? "mined" : "waiting";
    };
    return newestOf(toOthers.filter(counts)).map((it) => ({
      txid: it.txid,
      amount: it.amount,
      address: addressOf(hex.decode(it.payee)),
      cancellationFee: present.includes(it) ? undefined : it.cancellationFee,
      state: stateOf(it),
    }));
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

  /** `script` is the payer's, and `keyOf` names its values in storage. */
  constructor(
    storage: Storage,
    keyOf: (name: string) => string,
    private readonly burialBlocks: number,
    private readonly keelchain: Keelchain,
    private readonly script: Uint8Array,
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

  /** The payments that are open or have lately ended, newest first. */
  async list(): Promise<ListedPayment[]> {
    const open = this.has(() => true) ? (await this.look()).listed : [];
    return [...this.#ended.get(), ...open].reverse();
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

  /** Takes `txid` as the one try of its key that is made. */
  prefer(marker: Hex, txid: Hex): void {
    if (!this.has((it) => it.marker === marker)) return;
    const judge = (it: SentPayment) =>
      it.marker === marker ? { ...it, isGivenUp: it.txid !== txid } : it;
    this.#kept.set(this.#kept.get().map(judge));
  }

  /** A kept payment, or one that another copy of the wallet has left in the mempool. */
  async named(txid: Hex, { payments, unspents }: Standing): Promise<SentPayment> {
    const kept = payments.find((it) => it.txid === txid);
    if (kept) return kept;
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
    if (
      sent.txid === txid &&
      rest.every((it) => it === sent.marker || it === hex.encode(this.script))
    )
      return sent;
    throw new FerryError("another kind of wallet sent that payment, so replace it there");
  }

  /** Looks at Keelchain, and forgets the payments that are settled for good. */
  async look(): Promise<Standing> {
    const { height, unspents } = await this.keelchain.scan([this.script]);
    const asked = this.#kept.get();
    const coins = [...new Set(asked.flatMap((it) => it.coins))];
    const found = await this.keelchain.spenders(coins);
    const spenders = new Map(coins.map((coin, at) => [coin, found[at]]));
    const [terms, buried] = [new Map<Hex, string[]>(), this.#buried.get()];
    for (const coin of asked.filter((it) => !it.isGivenUp).flatMap((it) => it.coins)) {
      const txid = spenders.get(coin)?.txid;
      if (!txid || terms.has(txid) || buried.includes(txid) || asked.some((it) => it.txid === txid))
        continue;
      const { outputs } = await this.keelchain.transaction(txid);
      const marker = markerIn(outputs);
      terms.set(
        txid,
        outputs.map((it) =>
          termsOf({ payee: hex.encode(it.script), amount: Number(it.amount), marker }),
        ),
      );
    }
    const standing = new Standing(
      hex.encode(this.script),
      unspents,
      asked,
      spenders,
      terms,
      buried,
    );

    const unexpected = [
      ...asked.filter((it) => it.isGivenUp && standing.isPresent(it)),
      ...standing.dropped.filter((it) => it.coins.some((coin) => spenders.get(coin))),
    ];
    const judged = new Map(
      asked.map((sent) => {
        const rivals = standing.rivalsOf(sent);
        const own = standing.isPresent(sent) ? [spenders.get(sent.coins[0]!)!] : [];
        const isMined = [...own, ...rivals].some((it) => it.isMined);
        const spentBy = isMined ? (sent.spentBy ?? height) : undefined;
        const isBuried = height - (spentBy ?? height) >= this.burialBlocks;
        // One that was made or displaced unexpectedly stays until its payer has been told.
        return [sent.txid, isBuried && !unexpected.includes(sent) ? null : { spentBy }];
      }),
    );
    const made = asked.filter((it) => judged.get(it.txid) === null && standing.isPresent(it));
    if (made.length > 0)
      this.#buried.set([...buried, ...made.map((it) => it.txid)].slice(-BURIED_KEPT));
    if ([...judged.values()].includes(null)) {
      const ended = standing.listed.filter((it) => judged.get(it.txid) === null);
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
    return new Standing(
      hex.encode(this.script),
      unspents,
      left,
      spenders,
      terms,
      this.#buried.get(),
    );
  }
}
