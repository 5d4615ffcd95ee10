// The roster announcements that operators post on Keelchain, from which a refund finds the
// addresses of every roster while Quay is down. Anyone can post one, so never take an address to
// *pay* from here.

import type { Hex, Public } from "../types.ts";
import type { Keelchain } from "./client.ts";
import { announcementScript, isPoint, type RosterAnnouncement, announcementOf } from "./scripts.ts";

const [OP_RETURN, ANNOUNCEMENT_BYTES] = [0x6a, 64];

/** What a posting must pay the announcement script, in the output before the announcement. */
export const POSTING_PRICE = 100_000;

export interface Posting {
  announcement: RosterAnnouncement;
  /** How many blocks deep it is. */
  depth: number;
}

function announcementIn({ script }: { script: Uint8Array }): RosterAnnouncement | null {
  const [jointKey, rescueRoot] = [script.slice(2, 34), script.slice(34)];
  const isMemo = script[0] === OP_RETURN && script[1] === ANNOUNCEMENT_BYTES;
  return isMemo && rescueRoot.length === 32 && isPoint(jointKey) ? { jointKey, rescueRoot } : null;
}

export class AnnouncementReader {
  #script?: Uint8Array;
  /** What each output holds, of the transactions that paid the price. */
  #makers = new Map<Hex, (RosterAnnouncement | null)[]>();

  constructor(
    private readonly keelchain: Keelchain,
    private readonly published: Public,
  ) {}

  async read(): Promise<Posting[]> {
    this.#script ??= announcementScript(
      announcementOf(this.published.roster, this.published.settings.params),
    );
    const { height: tip, unspents } = await this.keelchain.scan([this.#script], POSTING_PRICE);
    const [makers, postings] = [new Map<Hex, (RosterAnnouncement | null)[]>(), [] as Posting[]];
    for (const { txid, vout, height } of unspents) {
      const outputs = makers.get(txid) ?? this.#makers.get(txid) ?? (await this.#fetch(txid));
      makers.set(txid, outputs);
      const announcement = outputs[vout + 1];
      if (announcement && height !== null) postings.push({ announcement, depth: tip - height + 1 });
    }
    this.#makers = makers;
    return postings;
  }

  async #fetch(txid: Hex): Promise<(RosterAnnouncement | null)[]> {
    return (await this.keelchain.transaction(txid)).outputs.map(announcementIn);
  }
}
