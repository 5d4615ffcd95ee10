// BIP 321: an address with an amount, as a link or a QR code.

import { formatCoins, parseCoins, UNITS_PER_COIN } from "../amounts.ts";
import { FerryError } from "../errors.ts";
import { addressOf, scriptOf } from "./scripts.ts";

export interface Payee {
  address: string;
  /** In units. */
  amount?: number;
  /** The payee's own words, as is `message`. Nothing checks them. */
  label?: string;
  message?: string;
}

export function uriOf({ address, amount, label, message }: Payee): string {
  const given = { amount: amount === undefined ? amount : formatCoins(amount), label, message };
  const query = Object.entries(given).flatMap(([key, value]) =>
    value === undefined ? [] : `${key}=${encodeURIComponent(value)}`,
  );
  return `bitcoin:${address}${query.length > 0 ? "?" : ""}${query.join("&")}`;
}

const SINGLE_KEYS = ["amount", "label", "message", "pop"];
const AMOUNT_MAX = 21_000_000 * UNITS_PER_COIN;

/** Reads a `bitcoin:` link, or a bare address. */
export function payeeIn(text: string): Payee {
  const [, path = text.trim(), query = ""] =
    text.trim().match(/^bitcoin:([^?]*)(?:\?(.*))?$/i) ?? [];
  const fields = new Map<string, string>();
  // A plus sign stands for a space only in forms.
  for (const [given, value] of new URLSearchParams(query.replaceAll("+", "%2B"))) {
    const key = given.toLowerCase();
    if (key.startsWith("req-"))
      throw new FerryError("that link has a required feature that is missing here");
    if (!fields.has(key)) fields.set(key, value);
    else if (SINGLE_KEYS.includes(key)) throw new FerryError(`that link's ${key} is repeated`);
  }
  const address = path || fields.get("bcrt");
  if (!address) throw new FerryError("that has no Keelchain address");
  const payee: Payee = { address: addressOf(scriptOf(address)) };
  if (fields.has("amount")) payee.amount = amountIn(fields.get("amount")!);
  for (const key of ["label", "message"] as const)
    if (fields.has(key)) payee[key] = fields.get(key);
  return payee;
}

function amountIn(text: string): number {
  const coins = text.replace(/^\.(?=\d)/, "0.").replace(/^(\d+)\.$/, "$1");
  try {
    if (parseCoins(coins) <= AMOUNT_MAX) return parseCoins(coins);
  } catch {
    // Refused below, in words that name the link.
  }
  throw new FerryError(
    "that link's amount is not a number of coins, with at most 8 decimal places",
  );
}
