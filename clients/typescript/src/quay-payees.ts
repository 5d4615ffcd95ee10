// Whom a transfer pays: an account, one customer of an account, or an invoice.

import { bech32m, hex } from "@scure/base";
import { accountBytes, accountOf, kindOf } from "./accounts.ts";
import { FerryError } from "./errors.ts";
import { type Invoice, invoiceIn, isInvoiceCode } from "./invoice.ts";
import { join } from "./quay/codec.ts";

export interface QuayPayee {
  /** The account that gets the coins. */
  account: string;
  /** The memo that a payment must have. A plain account leaves that to the payer. */
  memo?: string;
  invoice?: Invoice;
}

const [KEY_BYTES, TAG_BYTES] = [32, 8];

/** Reads an account, a tagged address or an invoice's code, for `network` or else for either kind. */
export function quayPayeeIn(text: string, network = kindOf(text)): QuayPayee {
  if (isInvoiceCode(text)) {
    const invoice = invoiceIn(text);
    accountBytes(invoice.payee, network);
    return { account: invoice.payee, memo: invoice.code, invoice };
  }
  const decoded = bech32m.decodeUnsafe(text);
  const isAccount = decoded !== undefined && /^t?quay$/.test(decoded.prefix);
  const bytes = isAccount && bech32m.fromWordsUnsafe(decoded.words);
  if (!bytes || bytes.length !== KEY_BYTES + TAG_BYTES) {
    accountBytes(text, network);
    return { account: text.toLowerCase() };
  }
  const tag = new DataView(bytes.buffer, bytes.byteOffset).getBigUint64(KEY_BYTES);
  const account = accountOf(hex.encode(bytes.slice(0, KEY_BYTES)), kindOf(text));
  accountBytes(account, network);
  return { account, memo: `tag:${tag}` };
}

/** A standing address for one customer of `account`. Wallets pay it with the memo `tag:NUMBER`. */
export function taggedAddressOf(account: string, tag: bigint): string {
  if (typeof tag !== "bigint" || tag !== BigInt.asUintN(8 * TAG_BYTES, tag))
    throw new FerryError("a tag must be a bigint that fits in 64 bits");
  const tagBytes = new DataView(new ArrayBuffer(TAG_BYTES));
  tagBytes.setBigUint64(0, tag);
  const bytes = join(accountBytes(account, kindOf(account)), new Uint8Array(tagBytes.buffer));
  return bech32m.encode(kindOf(account).devnet ? "tquay" : "quay", bech32m.toWords(bytes));
}
