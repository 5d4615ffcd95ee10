// The rosters that deposit addresses are made under, worked out from the founders.

import { demand, FerryError } from "./errors.ts";
import { type Signpost, signpostOf } from "./keelchain/scripts.ts";
import type { Quay } from "./quay/client.ts";
import { varint } from "./quay/codec.ts";
import { rosterId, row } from "./quay/rows.ts";
import { type Change, decodeChange, Lineage } from "./sittings.ts";
import { Kept, type Storage } from "./storage.ts";
import type { Public } from "./types.ts";

export class Rosters {
  readonly #lineage: Lineage;
  readonly #changes: Change[];
  readonly #kept: Kept<Change[]>;
  /** Deriving one takes a while. A roster from which everyone was ejected has none. */
  readonly #signposts: (Signpost | null)[] = [];

  constructor(
    private readonly published: Public,
    storage: Storage,
  ) {
    this.#kept = new Kept(storage, `${published.network.id}/changes`, []);
    this.#lineage = new Lineage(published.roster, published.settings.params);
    this.#changes = [...this.#kept.get()];
    this.#changes.forEach((change) => this.#lineage.extend(change));
  }

  /** Those of the rosters that have been checked so far. */
  get signposts(): Signpost[] {
    return this.#lineage.rosters.flatMap((_, id) => this.#signpost(id) ?? []);
  }

  /** Catches up with Quay, which says what the changes were but can't forge their signatures. */
  async newest(quay: Quay): Promise<{ roster: number; signpost: Signpost }> {
    const [roster, { rosters }] = [await quay.get(rosterId), this.#lineage];
    demand(roster !== null, "this Quay has no bridge");
    for (let id; (id = rosters.length) <= roster;) {
      const change = await quay.get(row(21, [varint(id)], decodeChange));
      demand(change, `Quay doesn't say how roster ${id} came about; don't deposit`);
      // Another call may have got there meanwhile.
      if (id !== rosters.length) continue;
      this.#lineage.extend(change);
      this.#changes.push(change);
      this.#kept.set(this.#changes);
    }
    const signpost = this.#signpost(roster);
    if (!signpost) throw new FerryError("the bridge has no operators left; don't deposit");
    return { roster, signpost };
  }

  #signpost(id: number): Signpost | null {
    const roster = this.#lineage.rosters[id]!;
    const isEmpty = Object.keys(roster.operators).length === 0;
    return (this.#signposts[id] ??= isEmpty
      ? null
      : signpostOf(roster, this.published.settings.params));
  }
}
