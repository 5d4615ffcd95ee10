// What a wallet's storage keeps of the invoices that it has made, or was given to pay.

import { isLinkText, type PaymentLink, uriOf } from "./links.ts";
import { Kept, type Storage } from "./storage.ts";
import type { Hex } from "./types.ts";

/** A business with more should run the wallet service. */
const INVOICES_KEPT = 1_000;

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
  entry(code: string, link: PaymentLink, isOwn: boolean): KnownInvoice {
    const all = this.#kept.get();
    const known = all.find((other) => other.code === code);
    if (known) return known;
    // A stranger's words may be of any length.
    const [label, message] = [link.label, link.message].map((text) =>
      isLinkText(text) ? text : undefined,
    );
    const added = { code, link: uriOf({ ...link, label, message }), isOwn, seenMs: Date.now() };
    this.#kept.set([...all, added].slice(-INVOICES_KEPT));
    return added;
  }

  change(code: string, change: Partial<KnownInvoice>): void {
    const changed = (known: KnownInvoice) =>
      known.code === code ? { ...known, ...change } : known;
    this.#kept.set(this.#kept.get().map(changed));
  }
}
