// The rosters that deposit addresses are made under.

import { demand } from "./errors.ts";
import type { Quay } from "./quay/client.ts";
import { type Reader, varint } from "./quay/codec.ts";
import { rosterId, row } from "./quay/rows.ts";
import { Kept, type Storage } from "./storage.ts";
import type { Public, Roster } from "./types.ts";

function decode(from: Reader): Roster {
  return {
    operators: Object.fromEntries(from.list(() => [from.number(), from.raw32()])),
    sequencers: from.list(() => from.raw32()),
    veto_key: from.option(() => from.raw32()),
    seal_key: from.option(() => from.raw32()),
  };
}

export class Rosters {
  readonly #later: Kept<Roster[]>;

  constructor(
    private readonly published: Public,
    storage: Storage,
  ) {
    this.#later = new Kept(storage, `${published.network.id}/rosters`, []);
  }

  /** Every roster that has been checked, by its id. */
  get known(): Roster[] {
    return [this.published.roster, ...this.#later.get()];
  }

  /** The network file, with all that is needed to derive any address so far. */
  get parameters(): Public {
    return this.published;
  }

  /** Catches up with Quay, and returns the id of the newest. */
  async learn(quay: Quay): Promise<number> {
    const newest = await quay.get(rosterId);
    demand(newest !== null, "this Quay has no bridge");
    const [founders, later] = [this.published.roster, this.#later.get()];
    while (later.length < newest) {
      const roster = await quay.get(row(21, [varint(later.length + 1)], decode));
      const isKnown =
        roster?.sequencers.join() === founders.sequencers.join() &&
        Object.entries(roster.operators).every(([id, key]) => founders.operators[id] === key);
      demand(isKnown, "Quay names operators that the network file doesn't; don't deposit");
      this.#later.set([...later, roster]);
      later.push(roster);
    }
    return newest;
  }
}
