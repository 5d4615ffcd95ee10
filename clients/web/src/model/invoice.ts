// What the wallet and the explorer say of an invoice.

import {
  type Invoice,
  invoiceIn,
  type InvoiceState,
  type ListedInvoice,
} from "@ferrybridge/client";
import type { Tone } from "../ui/parts.tsx";

export const INVOICE_STANDINGS: Record<InvoiceState["is"], [status: string, tone: Tone]> = {
  open: ["Unpaid", "busy"],
  paid: ["Paid", "good"],
  closed: ["Closed unpaid", "neutral"],
  expired: ["Expired unpaid", "neutral"],
  forgotten: ["Too old to tell", "neutral"],
};

/** An invoice of the wallet's own, which sees both ledgers. */
export function standingOf(
  { invoice, state, keelchain }: ListedInvoice,
  burialBlocks: number,
): [string, Tone] {
  if (!keelchain) return INVOICE_STANDINGS[state.is];
  if (state.is === "paid") return ["Paid on both ledgers", "attention"];
  if (keelchain.amount < invoice.amount) return ["Underpaid on Keelchain", "attention"];
  if (keelchain.confirmations < burialBlocks) return ["Seen on Keelchain", "busy"];
  return [
    keelchain.amount > invoice.amount ? "Overpaid on Keelchain" : "Paid on Keelchain",
    "good",
  ];
}

/** The invoice that a transfer with this memo has paid, if any. */
export function invoiceInMemo(memo: string): Invoice | null {
  try {
    return invoiceIn(memo);
  } catch {
    return null;
  }
}

/** The link in a page's address, which another site may have sent the user to. */
export function linkToPayIn(hash: string): string | undefined {
  return hash.startsWith("#pay=") ? new URLSearchParams(hash.slice(1)).get("pay")! : undefined;
}
