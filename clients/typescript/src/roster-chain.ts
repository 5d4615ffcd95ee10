// The chain of rosters, as in crates/protocol/quay-state/src/bridge/members/roster_chain.rs. Each
// follows from the last by one change, and no change brings in an operator's key without the
// signatures of sitting operators.

import { schnorr } from "@noble/curves/secp256k1.js";
import { hex } from "@scure/base";
import { demand } from "./errors.ts";
import { blob, byte, digest, join, raw32, type Reader, varint } from "./quay/codec.ts";
import { quorum } from "./quay/committees.ts";
import { row } from "./quay/rows.ts";
import type { Hex, Params, Roster } from "./types.ts";

export type Change =
  | { ejected: number[] }
  | { admitted: { key: Hex; consents: Record<string, Hex> } }
  | { left: { operator: number; signature: Hex } }
  | { rotated: { operator: number; key: Hex; signature: Hex } }
  | { committee: Hex[] }
  | { seal_key: Hex };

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
  const byOperator = (read: () => Hex) => Object.fromEntries(from.list(() => [id(), read()]));
  readOrigin(from);
  return from.option(() =>
    from.variant<Change>(
      () => ({ ejected: from.list(id) }),
      () => ({ admitted: { key: key(), consents: byOperator(signature) } }),
      () => ({ left: { operator: id(), signature: signature() } }),
      () => ({ rotated: { operator: id(), key: key(), signature: signature() } }),
      () => ({ committee: from.list(key) }),
      () => ({ seal_key: key() }),
    ),
  );
}

/** What operators sign their statements for, so that each is void on any other bridge. */
export function originOf({ operators, sequencers, veto_key, seal_key }: Roster, params: Params) {
  const list = (items: Uint8Array[]) => join(varint(items.length), ...items);
  const option = (key: Hex | null) => (key ? join(byte(1), raw32(key)) : byte(0));
  const seated = Object.entries(operators).map(([id, key]) => join(varint(Number(id)), raw32(key)));
  const roster = [list(seated), list(sequencers.map(raw32)), option(veto_key), option(seal_key)];
  const settings = PARAMS.map((name) => varint(Number(params[name])));
  return digest("bridge/founders", ...roster, ...settings);
}

/** Every roster so far, by its id. */
export class RosterChain {
  readonly rosters: Roster[];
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
      const { key, consents } = change.admitted;
      const signed = Object.entries(consents);
      demand(signed.length >= this.#consentsNeeded(next), "too few operators admit a newcomer");
      signed.forEach(([id, consent]) => this.#check(next, id, join(byte(0), raw32(key)), consent));
      this.#seat(next, key);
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
    } else {
      next.seal_key = change.seal_key;
    }
    this.rosters.push(next);
  }

  #consentsNeeded({ operators }: Roster): number {
    const veto = this.params.veto_operators;
    const sitting = Object.keys(operators).length;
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
