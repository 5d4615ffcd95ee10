// The chain of rosters, as in crates/protocol/quay-state/src/bridge/members/roster_chain.rs. Each
// follows from the last by one change, and no change brings in an operator's key without the
// signatures of sitting operators.

import { schnorr } from "@noble/curves/secp256k1.js";
import { hex } from "@scure/base";
import { demand } from "./errors.ts";
import { isPoint } from "./keelchain/scripts.ts";
import { blob, byte, digest, join, raw32, type Reader, varint } from "./quay/codec.ts";
import { quorum } from "./quay/committees.ts";
import { row } from "./quay/rows.ts";
import type { DepositKeys, Hex, Params, Roster } from "./types.ts";

type Admission = { key: Hex; consents: Record<string, Hex> };
/** A seated operator's request to retire a seat that has been silent for weeks. */
type Retirement = { asker: number; signature: Hex };

export type Change =
  | { ejected: number[] }
  | { admitted: Admission }
  | { left: { operator: number; signature: Hex } }
  | { rotated: { operator: number; key: Hex; signature: Hex } }
  | { committee: Hex[] }
  | { seal_key: Hex }
  | { deposit_keys: { keys: DepositKeys; dealer: number; signature: Hex } }
  | { admitted_without: Admission & { retired: Record<string, Retirement> } };

const [GROUP_SEATS, GROUP_PAIRS] = [4, 6];

const PARAMS = [
  ...["burial_blocks", "release_blocks", "take_blocks", "refund_blocks", "reclaim_blocks"],
  ...["escape_blocks", "lot_max", "normal_fee_rate", "block_vbytes", "veto_operators"],
  "sealed_takes",
] as (keyof Params)[];

/** Reads a row of the rosters' table as far as its change. */
function readOrigin(from: Reader): Hex {
  const key = () => from.raw32();
  const byOperator = () => from.list(() => [from.number(), key()]);
  const skipRoster = () => [byOperator(), from.list(key), from.option(key), from.option(key)];
  skipRoster();
  PARAMS.forEach(() => from.bigint());
  const [origin] = [from.id32(), byOperator(), from.number()];
  return origin;
}

/** The digest of the founders and their settings, as Quay has it. */
export const origin = row(21, [varint(0)], readOrigin);

/** The change in a row of the rosters' table. The rest of the row is only Quay's word. */
export function decodeChange(from: Reader): Change | null {
  const [key, id] = [() => from.raw32(), () => from.number()];
  const signature = () => hex.encode(from.blob());
  const byOperator = <T>(read: () => T) => Object.fromEntries(from.list(() => [id(), read()]));
  readOrigin(from);
  return from.option(() =>
    from.variant<Change>(
      () => ({ ejected: from.list(id) }),
      () => ({ admitted: { key: key(), consents: byOperator(signature) } }),
      () => ({ left: { operator: id(), signature: signature() } }),
      () => ({ rotated: { operator: id(), key: key(), signature: signature() } }),
      () => ({ committee: from.list(key) }),
      () => ({ seal_key: key() }),
      () => {
        const keys = { pairs: from.list(key), operators: key() };
        return { deposit_keys: { keys, dealer: id(), signature: signature() } };
      },
      () => {
        const admission = { key: key(), consents: byOperator(signature) };
        const retired = byOperator(() => ({ asker: id(), signature: signature() }));
        return { admitted_without: { ...admission, retired } };
      },
    ),
  );
}

const list = (items: Uint8Array[]) => join(varint(items.length), ...items);

function encodeOperators(operators: Roster["operators"]): Uint8Array {
  return list(Object.entries(operators).map(([id, key]) => join(varint(Number(id)), raw32(key))));
}

/** What operators sign their statements for, so that each is void on any other bridge. */
export function originOf({ operators, sequencers, veto_key, seal_key }: Roster, params: Params) {
  const option = (key: Hex | null) => (key ? join(byte(1), raw32(key)) : byte(0));
  const seated = encodeOperators(operators);
  const roster = [seated, list(sequencers.map(raw32)), option(veto_key), option(seal_key)];
  const settings = PARAMS.map((name) => varint(Number(params[name])));
  return digest("bridge/founders", ...roster, ...settings);
}

/** Every roster so far, by its id. */
export class RosterChain {
  readonly rosters: Roster[];
  /** By their roster's id. Only the roster that adds them has any, so every later change drops them. */
  readonly depositKeys = new Map<number, DepositKeys>();
  readonly #origin: Uint8Array;
  /** Every key that ever sat, by its operator's id. */
  readonly #everyone: Record<string, Hex>;

  constructor(
    founders: Roster,
    private readonly params: Params,
  ) {
    this.rosters = [founders];
    this.#origin = originOf(founders, params);
    this.#everyone = { ...founders.operators };
  }

  /** Reaches one more roster, or throws and changes nothing. */
  extend(change: Change): void {
    const next = structuredClone(this.rosters.at(-1)!);
    if ("ejected" in change) {
      change.ejected.forEach((operator) => delete next.operators[operator]);
    } else if ("admitted" in change) {
      this.#admit(next, change.admitted, 0);
    } else if ("admitted_without" in change) {
      const { consents, retired } = change.admitted_without;
      demand(
        this.params.veto_operators === 0,
        "with the veto on no seat is retired; don't deposit",
      );
      for (const [id, { asker, signature }] of Object.entries(retired)) {
        demand(
          id in next.operators && !(id in consents),
          `seat ${id} is not retired; don't deposit`,
        );
        this.#check(next, asker, join(byte(6), varint(Number(id))), signature);
      }
      this.#admit(next, change.admitted_without, Object.keys(retired).length);
    } else if ("left" in change) {
      this.#check(next, change.left.operator, byte(1), change.left.signature);
      delete next.operators[change.left.operator];
    } else if ("rotated" in change) {
      const { operator, key, signature } = change.rotated;
      this.#check(next, operator, join(byte(2), raw32(key)), signature);
      delete next.operators[operator];
      this.#seat(next, key);
    } else if ("committee" in change) {
      next.sequencers = change.committee;
      next.seal_key = null;
    } else if ("seal_key" in change) {
      next.seal_key = change.seal_key;
    } else {
      const { keys, dealer, signature } = change.deposit_keys;
      const seated = digest("bridge/operators", encodeOperators(next.operators));
      this.#check(next, dealer, join(byte(5), raw32(keys.operators), blob(seated)), signature);
      demand(this.#fit(keys, next), "the deposit keys don't fit the roster; don't deposit");
      this.depositKeys.set(this.rosters.length, keys);
    }
    this.rosters.push(next);
  }

  /** With the veto on no deposit keys fit, since a quorum and one operator can sign with them. */
  #fit({ pairs, operators }: DepositKeys, { sequencers, seal_key }: Roster): boolean {
    const all = [...pairs, operators];
    return (
      this.params.veto_operators === 0 &&
      seal_key !== null &&
      sequencers.length % GROUP_SEATS === 0 &&
      pairs.length === (sequencers.length / GROUP_SEATS) * GROUP_PAIRS &&
      new Set(all).size === all.length &&
      all.every((key) => isPoint(raw32(key)))
    );
  }

  #admit(roster: Roster, { key, consents }: Admission, retired: number): void {
    const signed = Object.entries(consents);
    const needed = this.#consentsNeeded(roster, retired);
    demand(signed.length >= needed, "too few operators admit a newcomer");
    signed.forEach(([id, consent]) => this.#check(roster, id, join(byte(0), raw32(key)), consent));
    this.#seat(roster, key);
  }

  #consentsNeeded({ operators }: Roster, retired: number): number {
    const veto = this.params.veto_operators;
    const sitting = Object.keys(operators).length - retired;
    const tooManyToVeto = veto === 0 ? 1 : Math.max(0, sitting - veto) + 1;
    return Math.max(quorum(sitting), tooManyToVeto, veto);
  }

  #check(roster: Roster, operator: number | string, statement: Uint8Array, signature: Hex): void {
    const [key, message] = [
      roster.operators[operator],
      digest("bridge/statement", blob(this.#origin), statement),
    ];
    const isSigned = key && schnorr.verify(hex.decode(signature), message, raw32(key));
    demand(isSigned, `operator ${operator} didn't sign for a change of roster; don't deposit`);
  }

  #seat(roster: Roster, key: Hex): void {
    demand(!Object.values(this.#everyone).includes(key), "a newcomer's key has sat before");
    const id = Math.max(...Object.keys(this.#everyone).map(Number)) + 1;
    roster.operators[id] = this.#everyone[id] = key;
  }
}
