// The rows of Quay's state that a user needs, as crates/protocol/quay-state stores them.

import { hex } from "@scure/base";
import { decodeTerms, type DepositTerms, encodeTerms } from "../deposit-terms.ts";
import { demand } from "../errors.ts";
import type { Header, Hex, ReclaimForm } from "../types.ts";
import { type Archived, holds } from "./archive.ts";
import { byte, digest, id32, join, outpoint, Reader, txid, varint } from "./codec.ts";
import { type Proof, shows } from "./trie.ts";

const WITHDRAWALS = 50;

/** Where a row is, and how to read it. */
export interface Row<T> {
  key: Hex;
  decode(from: Reader): T;
}

export function row<T>(table: number, key: Uint8Array[], decode: (from: Reader) => T): Row<T> {
  return { key: hex.encode(join(byte(table), ...key)), decode };
}

export interface ProvenValue {
  value: Hex | null;
  proof: Proof;
}

/** Rows that are all under one header's state root, in the state itself or in its archive. */
export class Rows {
  readonly #values = new Map<Hex, Uint8Array | null>();
  readonly #archived = new Map<Hex, Uint8Array>();

  constructor(
    readonly header: Header,
    keys: Hex[],
    values: ProvenValue[],
  ) {
    demand(keys.length === values.length, "the values don't match the keys");
    keys.forEach((key, position) => {
      const { value, proof } = values[position]!;
      const bytes = value === null ? null : hex.decode(value);
      const isShown = shows(proof, header.state_root, hex.decode(key), bytes);
      demand(isShown, `the value given for key ${key} is not under the state root`);
      this.#values.set(key, bytes);
    });
  }

  /** Adds the final rows of crossings that have left the state. `earlier` headers may prove some. */
  addArchived(leaves: Archived[], earlier: Rows[] = []): void {
    for (const leaf of leaves) {
      const ranges = [this, ...earlier].map((rows) => rows.get(archive));
      const isHeld = ranges.some((range) => range && holds(range, leaf));
      demand(isHeld, `the row for key ${leaf.entry.key} is not in the archive`);
      this.#archived.set(leaf.entry.key, hex.decode(leaf.entry.value));
    }
  }

  /** The ids of the withdrawals here that are in the state itself. */
  withdrawalsInState(): number[] {
    const keys = [...this.#values].filter(([, value]) => value).map(([key]) => hex.decode(key));
    return keys
      .filter((key) => key[0] === WITHDRAWALS)
      .map((key) => new Reader(key.slice(1)).number());
  }

  /** Null if the row is proven absent. Leaving it out of the proof is a lie. */
  get<T>({ key, decode }: Row<T>): T | null {
    const bytes = this.#values.get(key);
    demand(bytes !== undefined, `the proof leaves out key ${key}`);
    const found = bytes ?? this.#archived.get(key);
    return found ? decode(new Reader(found)) : null;
  }
}

export interface Mined {
  txid: Hex;
  height: number;
}

const mined = (from: Reader): Mined => ({ txid: from.txid(), height: from.number() });
const skipCoin = (from: Reader) => [from.txid(), from.number(), from.number()];

export const account = (id: Hex) =>
  row(1, [id32(id)], (from) => {
    const balance = from.number();
    let last = 0n;
    const run = () => {
      const first = last + from.bigint();
      last = first + from.bigint();
      return { first, last, expiryS: from.number() };
    };
    const nonces = from.option(() => ({ knownFromS: from.number(), spentNonces: from.list(run) }));
    // A row from before rules 5 has no counts.
    const [countedSinceDay, transfersIn] = from.isAtEnd ? [0, 0] : [from.number(), from.number()];
    return { balance, knownFromS: 0, spentNonces: [], ...nonces, countedSinceDay, transfersIn };
  });

/** The height of the first block under these rules. */
export const rulesBegan = (version: number) => row(128, [varint(version)], (from) => from.number());

/** `knownFromS` for every account that has no row. */
export const deletedAccounts = row(93, [], (from) => from.number());

/** The version of Quay's rules that is in force. */
export const rulesVersion = row(91, [], (from) => from.number());

/** The newest Keelchain block that Quay has seen. */
export const keelchainHeight = row(11, [], (from) => from.number());

/** What spends a deposit, in a block that isn't buried yet. */
export const depositSpender = (deposit: string) =>
  row(13, [outpoint(deposit)], (from) => {
    demand(from.number() === 0, "the output is not watched as a deposit");
    return from.option(() => mined(from));
  });

/** Present after a reorg deeper than burial, which stops all crossings. */
export const deepReorg = row(152, [], (from) => from.number());

export const rosterId = row(20, [], (from) => from.number());

/** Present while Quay looks out for the address. */
export const openAddress = (roster: number, terms: DepositTerms) => {
  const id = digest("bridge/address", varint(roster), encodeTerms(terms));
  return row(30, [id32(hex.encode(id))], (from) => ({
    roster: from.number(),
    terms: decodeTerms(from),
    outputKey: from.id32(),
    serial: from.number(),
    deposits: from.list(() => `${from.txid()}:${from.number()}`),
  }));
};

type DepositStatus =
  | { is: "waiting" | "unsweepable" }
  | { is: "minted" | "refunded" | "lost"; amount: number | null; txid: Hex; at: number };

export const deposit = (id: string) =>
  row(34, [outpoint(id)], (from) => ({
    roster: from.number(),
    terms: decodeTerms(from),
    value: from.number(),
    mined: from.option(() => from.number()),
    plans: from.list(() => from.number()),
    status: from.variant<DepositStatus>(
      () => ({ is: "waiting" }),
      () => ({ is: "unsweepable" }),
      () => ({ is: "minted", amount: from.number(), txid: from.txid(), at: from.number() }),
      () => ({ is: "refunded", amount: null, txid: from.txid(), at: from.number() }),
      () => ({ is: "lost", amount: null, txid: from.txid(), at: from.number() }),
    ),
    fast: from.byte() === 1,
    advance: from.option(() => ({ lender: from.id32(), paid: from.number(), at: from.number() })),
  }));

type WithdrawalStatus =
  | { is: "queued" | "escaping" }
  | { is: "batched"; batch: number }
  | { is: "paid"; by: Mined }
  | { is: "reclaimed"; at: number };

export const withdrawal = (id: number) =>
  row(WITHDRAWALS, [varint(id)], (from) => ({
    account: from.id32(),
    script: from.blob(),
    amount: from.number(),
    fee: from.number(),
    requested: from.number(),
    partsAfter: from.number(),
    earlier: from.option(() => from.number()),
    later: from.option(() => from.number()),
    reclaim: from.option((): ReclaimForm => (from.number() === 0 ? "on_quay" : "from_vault")),
    status: from.variant<WithdrawalStatus>(
      () => ({ is: "queued" }),
      () => ({ is: "batched", batch: from.number() }),
      () => ({ is: "escaping" }),
      () => ({ is: "paid", by: mined(from) }),
      () => ({ is: "reclaimed", at: from.number() }),
    ),
  }));

export const batch = (id: number) =>
  row(54, [varint(id)], (from) => ({
    lane: from.number(),
    withdrawals: from.list(() => from.number()),
    amount: from.number(),
    fees: from.number(),
    made: from.number(),
    assigned: from.option(() => from.number()),
    passes: from.number(),
    escapeOutputs: from.list(() => skipCoin(from)),
    isReclaimed: from.byte(),
    mined: from.option(() => mined(from)),
    batonRoster: from.number(),
    roster: from.number(),
  }));

/** Whether an attempt at a batch pays its users. The third kind, a Void, pays nobody. */
export const attemptPays = (batch: number, id: Hex) =>
  row(55, [varint(batch), txid(id)], (from) => from.number() !== 2);

/** The mined Payouts that each pay a part of a batch. */
export const minedParts = (batch: number) =>
  row(167, [varint(batch)], (from) =>
    from.list(() => ({ by: mined(from), withdrawals: from.list(() => from.number()) })),
  );

export const archive = row(80, [], (from) => ({
  leaves: from.number(),
  peaks: from.list(() => from.id32()),
}));

export const newestWithdrawal = (account: Hex) => row(58, [id32(account)], (from) => from.number());

/** How many of an account's crossings have ended. */
export const finishedCounts = (account: Hex) =>
  row(82, [id32(account)], (from) => ({ deposits: from.number(), withdrawals: from.number() }));
