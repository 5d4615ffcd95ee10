// An invoice: a payee's terms for one payment. A transfer pays it by having its code as the memo, and
// Quay refuses a second, short or late one. See journal/invoices.md.

import { bech32m, hex } from "@scure/base";
import { accountBytes, accountOf, kindOf } from "./accounts.ts";
import { UNITS_MAX } from "./amounts.ts";
import { FerryError } from "./errors.ts";
import { join } from "./quay/codec.ts";
import type { Hex } from "./types.ts";

/** Any change to a field makes another invoice. */
export interface InvoiceTerms {
  /** The account that is to be paid. */
  payee: string;
  /** The only amount that pays it, in units. */
  amount: number;
  /** From when it can't be paid, in seconds of Unix time. */
  expiry_s: number;
  /** Up to 100 bytes that tell it from the payee's other invoices. A payment makes them public. */
  reference: Hex;
}

export interface Invoice extends InvoiceTerms {
  /** The terms as people pass them on: `quayinv1…`, or `tquayinv1…` on a devnet. */
  code: string;
}

const [AMOUNT_AT, EXPIRY_AT, REFERENCE_AT] = [32, 40, 44];
/** The longest memo. */
const CODE_CHARACTERS_MAX = 256;

const prefixFor = (text: string) => (kindOf(text).devnet ? "tquayinv" : "quayinv");

/** Whether a text begins as a code does. Quay holds such a memo to the invoice's rules. */
export function isInvoiceCode(text: string): boolean {
  return /^t?quayinv1/i.test(text);
}

/** The invoice with these terms. Making one takes no request, and no key. */
export function invoiceOf({ payee, amount, expiry_s, reference }: InvoiceTerms): Invoice {
  const terms = { payee, amount, expiry_s, reference };
  const words = bech32m.toWords(bytesOf(terms));
  const code = bech32m.encode(prefixFor(payee), words, CODE_CHARACTERS_MAX);
  return { code, ...terms, payee: payee.toLowerCase(), reference: reference.toLowerCase() };
}

/** The terms, as a code holds them. */
export function bytesOf({ payee, amount, expiry_s, reference }: InvoiceTerms): Uint8Array {
  if (!Number.isInteger(amount) || amount < 1 || amount > UNITS_MAX) {
    throw new FerryError(
      "an invoice's amount must be whole units: more than nothing, and at most 21 million coins",
    );
  }
  if (!Number.isInteger(expiry_s) || expiry_s < 0 || expiry_s >= 2 ** 32)
    throw new FerryError("an invoice's expiry must be whole seconds of Unix time");
  if (typeof reference !== "string" || !/^([0-9a-f]{2}){0,100}$/i.test(reference))
    throw new FerryError("an invoice's reference must be at most 100 bytes, in hexadecimal");
  const numbers = new DataView(new ArrayBuffer(REFERENCE_AT - AMOUNT_AT));
  numbers.setBigUint64(0, BigInt(amount));
  numbers.setUint32(EXPIRY_AT - AMOUNT_AT, expiry_s);
  const key = accountBytes(payee, kindOf(payee));
  return join(key, new Uint8Array(numbers.buffer), hex.decode(reference));
}

/** Reads a code. `linkIn` reads a link too. */
export function invoiceIn(code: string): Invoice {
  if (!isInvoiceCode(code)) {
    throw new FerryError(
      "that is not an invoice, which begins with quayinv1 (tquayinv1 on a devnet)",
    );
  }
  const decoded = bech32m.decodeUnsafe(code, CODE_CHARACTERS_MAX);
  const bytes = decoded?.prefix === prefixFor(code) && bech32m.fromWordsUnsafe(decoded.words);
  if (!bytes || bytes.length < REFERENCE_AT)
    throw new FerryError("that invoice is mistyped: a character is wrong, missing or extra");
  const numbers = new DataView(bytes.buffer, bytes.byteOffset);
  return invoiceOf({
    payee: accountOf(hex.encode(bytes.slice(0, AMOUNT_AT)), kindOf(code)),
    amount: Number(numbers.getBigUint64(AMOUNT_AT)),
    expiry_s: numbers.getUint32(EXPIRY_AT),
    reference: hex.encode(bytes.slice(REFERENCE_AT)),
  });
}
