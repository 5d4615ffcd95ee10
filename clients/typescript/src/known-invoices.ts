// What a wallet's storage keeps of the invoices that it has made, or was given to pay.

import type { Unspent } from "./keelchain/client.ts";
import { type Coin, outpointOf } from "./keelchain/transactions.ts";
import { isLinkText, type PaymentLink, uriOf } from "./links.ts";
import { Kept, type Storage } from "./storage.ts";
import type { Hex } from "./types.ts";

/** A business with more should run the wallet service. */
const INVOICES_KEPT = 1_000;
/** Anyone who has a link can send its address any number of tiny coins. */
const RECEIVED_KEPT = 16;

export interface KnownInvoice {
  code: string;
  link: string;
  /** Whether this wallet made it. */
  isOwn: boolean;
  /** When this wallet first saw it, in milliseconds of Unix time. */
  seenMs: number;
  /** Until when, by Quay's clock, a request of this wallet's to pay it could land. */
  mayLandUntil_s?: number;
  /** The buried transaction by which this wallet paid it on Keelchain. */
  txid?: Hex;
  /** The fresh address in its link, until that is given out again, and the invoice's expiry. */
  watched?: { script: Hex; expiry_s: number };
  /** The largest coins that this wallet has seen there. Some may have been replaced since. */
  received?: Coin[];
}

export class KnownInvoices {
  readonly #kept: Kept<KnownInvoice[]>;

  constructor(storage: Storage, key: string) {
    this.#kept = new Kept(storage, key, []);
  }

  get newestFirst(): KnownInvoice[] {
    return this.#kept.get().toReversed();
  }

  /** The record of the invoice with this code, which is made from `link` if there is none yet. */
  entry(
    code: string,
    link: PaymentLink,
    own: Pick<KnownInvoice, "isOwn" | "watched">,
  ): KnownInvoice {
    const all = this.#kept.get();
    const known = all.find((other) => other.code === code);
    if (known) return known;
    // A stranger's words may be of any length.
    const [label, message] = [link.label, link.message].map((text) =>
      isLinkText(text) ? text : undefined,
    );
    const added = { code, link: uriOf({ ...link, label, message }), ...own, seenMs: Date.now() };
    this.#kept.set([...all, added].slice(-INVOICES_KEPT));
    return added;
  }

  /** The scripts of the invoices that have not expired. */
  awaited(): Hex[] {
    const watched = this.#kept.get().flatMap((known) => known.watched ?? []);
    return watched
      .filter(({ expiry_s }) => Date.now() < expiry_s * 1000)
      .map(({ script }) => script);
  }

  /** Stops counting coins at `script` for the invoice that had it. */
  release(script: Hex): void {
    const holder = this.#kept.get().find(({ watched }) => watched?.script === script);
    if (holder) this.change(holder.code, { watched: undefined });
  }

  noteReceived(unspents: Unspent[]): void {
    if (unspents.length === 0) return;
    const all = this.#kept.get();
    const byScript = new Map(all.map((known) => [known.watched?.script, known]));
    let hasChanged = false;
    for (const { script, txid, vout, value } of unspents) {
      const [known, coin] = [byScript.get(script), { txid, vout, value }];
      const before = known?.received ?? [];
      if (!known || before.some((other) => outpointOf(other) === outpointOf(coin))) continue;
      // Among equals the newest stays, since a fee bump replaces a coin by one like it.
      known.received = [coin, ...before]
        .sort((one, other) => other.value - one.value)
        .slice(0, RECEIVED_KEPT);
      hasChanged ||= known.received.includes(coin);
    }
    if (hasChanged) this.#kept.set(all);
  }

  change(code: string, change: Partial<KnownInvoice>): void {
    const changed = (known: KnownInvoice) =>
      known.code === code ? { ...known, ...change } : known;
    this.#kept.set(this.#kept.get().map(changed));
  }
}
