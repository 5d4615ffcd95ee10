// Amounts are whole numbers of units. All 21 million coins fit in a JavaScript number exactly.

import { Decimal } from "@scure/btc-signer";
import { FerryError } from "./errors.ts";

export const UNITS_PER_COIN = 100_000_000;
/** All the coins that there can be. */
export const UNITS_MAX = 21_000_000 * UNITS_PER_COIN;

/** "1.5" is 150,000,000. It never rounds. */
export function parseCoins(text: string): number {
  if (!/^\d{1,8}(\.\d{1,8})?$/.test(text)) {
    throw new FerryError(`"${text}" is not a number of coins, with at most 8 decimal places`);
  }
  const [whole = "", fraction = ""] = text.split(".");
  const units = Number(whole + fraction.padEnd(8, "0"));
  if (!Number.isSafeInteger(units)) throw new FerryError(`${text} is more coins than there are`);
  return units;
}

/** 150,000,000 is "1.5". */
export function formatCoins(units: number): string {
  return Decimal.encode(BigInt(units));
}

export function checkUnits(units: number): number {
  if (Number.isSafeInteger(units) && units >= 0) return units;
  throw new FerryError(`${units} is not a whole number of units`);
}
