// The rosters that deposit addresses are made under, worked out from the founders.

import { hex } from "@scure/base";
import { demand, FerryError } from "./errors.ts";
import type { Board } from "./keelchain/board.ts";
import { type Signpost, signpostOf } from "./keelchain/scripts.ts";
import type { Quay } from "./quay/client.ts";
import { varint } from "./quay/codec.ts";
import { rosterId, row } from "./quay/rows.ts";
import { type Change, decodeChange, Lineage } from "./sittings.ts";
import { Kept, type Storage } from "./storage.ts";
import type { Public } from "./types.ts";

const nameOf = ({ jointKey, rescueRoot }: Signpost) =>
  hex.encode(jointKey) + hex.encode(rescueRoot);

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

  /**
   * The roster to make an address under: the newest whose signpost is buried, or the founders'.
   * A captured Quay could show one user a roster that is never posted, and so never found again.
   */
  async toPay(quay: Quay, board: Board): Promise<{ roster: number; signpost: Signpost }> {
    const { roster: newest } = await this.newest(quay);
    const postings = newest === 0 ? [] : await board.read();
    const buried = postings.filter(
      (it) => it.depth >= this.published.settings.params.burial_blocks,
    );
    const names = new Set(buried.map((it) => nameOf(it.signpost)));
    for (let roster = newest; roster >= 0; roster--) {
      const signpost = this.#canStandIn(roster, newest) && this.#signpost(roster);
      if (signpost && (roster === 0 || names.has(nameOf(signpost)))) return { roster, signpost };
    }
    throw new FerryError(
      "the operators have changed, and Keelchain doesn't show that yet; deposit in a few blocks",
    );
  }

  /**
   * An older roster must hold every operator that sits now, since any might be the one honest one.
   * With the veto on it must hold no others, or its addresses might not be swept.
   */
  #canStandIn(id: number, newest: number): boolean {
    const operatorsOf = (id: number) => Object.keys(this.#lineage.rosters[id]!.operators);
    const [then, now] = [operatorsOf(id), operatorsOf(newest)];
    const vetoIsOn = this.published.settings.params.veto_operators > 0;
    return now.every((it) => then.includes(it)) && (!vetoIsOn || now.length === then.length);
  }

  #signpost(id: number): Signpost | null {
    const roster = this.#lineage.rosters[id]!;
    const isEmpty = Object.keys(roster.operators).length === 0;
    return (this.#signposts[id] ??= isEmpty
      ? null
      : signpostOf(roster, this.published.settings.params));
  }
}
