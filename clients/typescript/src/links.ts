// `bitcoin:` links (BIP 321) that can be paid on Keelchain, on Quay, or on either.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { formatCoins, parseCoins, UNITS_MAX } from "./amounts.ts";
import { FerryError } from "./errors.ts";
import { type Invoice, isInvoiceCode } from "./invoice.ts";
import { addressOf, scriptOf } from "./keelchain/scripts.ts";
import { quayPayeeIn } from "./quay-payees.ts";

/** A request to be paid. A bare address or code of either ledger is a link with nothing else. */
export interface PaymentLink {
  /** Where to pay on Keelchain. A wallet that knows nothing of Quay sees only this. */
  address?: string;
  /** Whom to pay on Quay: an account, a tagged address or an invoice's code. */
  quay?: string;
  /** The terms in that code, if it is one. Their expiry holds for both ledgers. */
  invoice?: Invoice;
  /** In units. */
  amount?: number;
  /** The payee's own words, as is `message`. Nothing checks them. */
  label?: string;
  message?: string;
}

/** A link that can be paid on Keelchain. */
export type Payee = PaymentLink & { address: string };

const SINGLE_KEYS = ["amount", "label", "message", "pop", "quay"];
/** A label and a message of this length still fit in a QR code. */
const TEXT_BYTES_MAX = 200;

export function uriOf({ address = "", amount, label, message, quay }: PaymentLink): string {
  const coins = amount === undefined ? amount : formatCoins(amount);
  const query = Object.entries({ amount: coins, label, message, quay }).flatMap(([key, value]) =>
    value === undefined ? [] : `${key}=${escaped(value)}`,
  );
  return `bitcoin:${address}${query.length > 0 ? "?" : ""}${query.join("&")}`;
}

/** All but RFC 3986's unreserved characters, so that a link survives a shell's quotes. */
function escaped(text: string): string {
  const code = (mark: string) => `%${mark.charCodeAt(0).toString(16).toUpperCase()}`;
  return encodeURIComponent(text).replace(/[!'()*]/g, code);
}

/** Whether a link that we make may have this label or message. */
export function isLinkText(text: unknown): text is string {
  const isPlain = typeof text === "string" && !/[\p{Cc}\p{Cs}]/u.test(text);
  return isPlain && utf8ToBytes(text).length <= TEXT_BYTES_MAX;
}

/** Reads a `bitcoin:` link, or a bare address, account or invoice. */
export function linkIn(given: string): PaymentLink {
  if (typeof given !== "string") throw new FerryError("a link must be text");
  const text = given.trim();
  const isOnQuay = isInvoiceCode(text) || /^t?quay1/i.test(text);
  const [, path = isOnQuay ? "" : text, query = ""] =
    text.match(/^bitcoin:([^?]*)(?:\?(.*))?$/is) ?? [];
  const fields = isOnQuay ? new Map([["quay", text]]) : fieldsIn(query);
  const [address, quay] = [path || fields.get("bcrt"), fields.get("quay")];
  if (!address && quay === undefined) throw new FerryError("that has no Keelchain address");
  const link: PaymentLink = address ? { address: addressOf(scriptOf(address)) } : {};
  if (fields.has("amount")) link.amount = amountIn(fields.get("amount")!);
  for (const key of ["label", "message"] as const) if (fields.has(key)) link[key] = fields.get(key);
  if (quay === undefined) return link;
  const { invoice } = quayPayeeIn(quay);
  if (invoice && (link.amount ??= invoice.amount) !== invoice.amount) {
    throw new FerryError(
      "that link's amount is not its invoice's, so it was changed after it was made",
    );
  }
  return { ...link, quay: quay.toLowerCase(), ...(invoice && { invoice }) };
}

/** As {@link linkIn}, for a link that must have a Keelchain address. */
export function payeeIn(text: string): Payee {
  const { address, ...rest } = linkIn(text);
  if (!address) throw new FerryError("that has no Keelchain address");
  return { address, ...rest };
}

/** The invoice of a link or a code. */
export function invoiceLinkedBy(text: string): Invoice {
  const { invoice } = linkIn(text);
  if (!invoice) throw new FerryError("that has no invoice in it");
  return invoice;
}

/** A query's values, by their keys in lower case. Of a repeated key, the first counts. */
function fieldsIn(query: string): Map<string, string> {
  const fields = new Map<string, string>();
  // A plus sign stands for a space only in forms.
  for (const [given, value] of new URLSearchParams(query.replaceAll("+", "%2B"))) {
    const key = given.toLowerCase();
    if (key.startsWith("req-"))
      throw new FerryError("that link has a required feature that is missing here");
    if (!fields.has(key)) fields.set(key, value);
    else if (SINGLE_KEYS.includes(key)) throw new FerryError(`that link's ${key} is repeated`);
  }
  return fields;
}

function amountIn(text: string): number {
  const coins = text.replace(/^\.(?=\d)/, "0.").replace(/^(\d+)\.$/, "$1");
  try {
    if (parseCoins(coins) <= UNITS_MAX) return parseCoins(coins);
  } catch {
    // Refused below, in words that name the link.
  }
  throw new FerryError(
    "that link's amount is not a number of coins, with at most 8 decimal places",
  );
}
