// The rosters that deposit addresses are made under, worked out from the founders.

import { hex } from "@scure/base";
import { demand, FerryError } from "./errors.ts";
import type { AnnouncementReader } from "./keelchain/announcements.ts";
import { type RosterAnnouncement, announcementOf } from "./keelchain/scripts.ts";
import type { Quay } from "./quay/client.ts";
import { varint } from "./quay/codec.ts";
import { rosterId, row } from "./quay/rows.ts";
import { type Change, decodeChange, RosterChain } from "./roster-chain.ts";
import { Kept, type Storage } from "./storage.ts";
import type { Public, Roster } from "./types.ts";

const nameOf = ({ jointKey, rescueRoot }: RosterAnnouncement) =>
  hex.encode(jointKey) + hex.encode(rescueRoot);

export class Rosters {
  readonly #rosterChain: RosterChain;
  readonly #changes: Change[];
  readonly #kept: Kept<Change[]>;
  /** Deriving one takes a while. A roster from which everyone was ejected has none. */
  readonly #announcements: (RosterAnnouncement | null)[] = [];

  constructor(
    private readonly published: Public,
    storage: Storage,
  ) {
    this.#kept = new Kept(storage, `${published.network.id}/changes`, []);
    this.#rosterChain = new RosterChain(published.roster, published.settings.params);
    this.#changes = [...this.#kept.get()];
    this.#changes.forEach((change) => this.#rosterChain.extend(change));
  }

  /** Those of the rosters that have been checked so far. */
  get announcements(): RosterAnnouncement[] {
    return this.numbered.map(([, announcement]) => announcement);
  }

  /** The same, each with its roster's id. */
  get numbered(): [number, RosterAnnouncement][] {
    return this.#rosterChain.rosters.flatMap((_, id) => {
      const announcement = this.#announcement(id);
      return announcement ? [[id, announcement]] : [];
    });
  }

  /** One of those rosters. */
  withId(id: number): Roster {
    return this.#rosterChain.rosters[id]!;
  }

  /** Catches up with Quay, which says what the changes were but can't forge their signatures. */
  async newest(quay: Quay): Promise<{ roster: number; announcement: RosterAnnouncement }> {
    const [roster, { rosters }] = [await quay.get(rosterId), this.#rosterChain];
    demand(roster !== null, "this Quay has no bridge");
    for (let id; (id = rosters.length) <= roster;) {
      const change = await quay.get(row(21, [varint(id)], decodeChange));
      demand(change, `Quay doesn't say how roster ${id} came about; don't deposit`);
      // Another call may have got there meanwhile.
      if (id !== rosters.length) continue;
      this.#rosterChain.extend(change);
      this.#changes.push(change);
      this.#kept.set(this.#changes);
    }
    const announcement = this.#announcement(roster);
    if (!announcement) throw new FerryError("the bridge has no operators left; don't deposit");
    return { roster, announcement };
  }

  /**
   * The roster to make an address under: the newest whose announcement is buried, or the founders'.
   * A captured Quay could show one user a roster that is never posted, and so never found again.
   */
  async toPay(
    quay: Quay,
    announcementReader: AnnouncementReader,
  ): Promise<{ roster: number; announcement: RosterAnnouncement }> {
    const { roster: newest } = await this.newest(quay);
    const postings = newest === 0 ? [] : await announcementReader.read();
    const buried = postings.filter(
      (it) => it.depth >= this.published.settings.params.burial_blocks,
    );
    const names = new Set(buried.map((it) => nameOf(it.announcement)));
    for (let roster = newest; roster >= 0; roster--) {
      const announcement = this.canStandIn(roster, newest) && this.#announcement(roster);
      if (announcement && (roster === 0 || names.has(nameOf(announcement))))
        return { roster, announcement };
    }
    throw new FerryError(
      "the operators have changed, and Keelchain doesn't show that yet; deposit in a few blocks",
    );
  }

  /**
   * An older roster must hold every operator that sits now, since any might be the one honest one.
   * With the veto on it must hold no others, or its addresses might not be swept.
   */
  canStandIn(id: number, newest = this.#rosterChain.rosters.length - 1): boolean {
    const operatorsOf = (id: number) => Object.keys(this.#rosterChain.rosters[id]!.operators);
    const [then, now] = [operatorsOf(id), operatorsOf(newest)];
    const vetoIsOn = this.published.settings.params.veto_operators > 0;
    return now.every((it) => then.includes(it)) && (!vetoIsOn || now.length === then.length);
  }

  #announcement(id: number): RosterAnnouncement | null {
    const roster = this.#rosterChain.rosters[id]!;
    const isEmpty = Object.keys(roster.operators).length === 0;
    return (this.#announcements[id] ??= isEmpty
      ? null
      : announcementOf(
          roster,
          this.published.settings.params,
          this.#rosterChain.depositKeys.get(id),
        ));
  }
}
