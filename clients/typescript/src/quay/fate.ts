// What one block's state proves of a request, without the block that may hold it.

import type { Hex } from "../types.ts";
import * as rows from "./rows.ts";

/**
 * - `open`: a later block could still hold it.
 * - `neverExecuted`: no block holds it, and none ever will.
 * - `nonceSpent`: it or another with its nonce was accepted or refused. Only an outcome says which.
 * - `forgotten`: it has expired, and the state doesn't show whether it landed before that.
 */
export type Fate = "open" | "neverExecuted" | "nonceSpent" | "forgotten";

/** The parts of a request that decide its fate. One that was saved with no expiry has expired. */
export interface Slot {
  account: Hex;
  nonce: number;
  expiry_s?: number;
}

/**
 * A state under earlier rules proves no fate: what was signed then has no expiry, and can land until
 * the last of their blocks. A wallet meets such a state during an upgrade's halt, which may be undone.
 */
const FIRST_RULES_WITH_EXPIRY = 3;

export function rowsOfFate({ account }: Slot): rows.Row<unknown>[] {
  return [rows.account(account), rows.deletedAccounts, rows.rulesVersion];
}

/** It is only for a request that spends its nonce, which a free opening of an address doesn't. */
export function fateIn(read: rows.Rows, { account, nonce, expiry_s = 0 }: Slot): Fate {
  if ((read.get(rows.rulesVersion) ?? Infinity) < FIRST_RULES_WITH_EXPIRY) return "open";
  const row = read.get(rows.account(account));
  if (row?.spentNonces.some(({ first, last }) => first <= nonce && nonce <= last)) {
    return "nonceSpent";
  }
  if (read.header.time_ms < expiry_s * 1000) return "open";
  const knownFromS = row?.knownFromS ?? read.get(rows.deletedAccounts) ?? 0;
  return expiry_s < knownFromS ? "forgotten" : "neverExecuted";
}
