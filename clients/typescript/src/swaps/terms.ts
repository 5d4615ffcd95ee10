// What a swap's lock says of its Keelchain half, as `crates/roles/wallet/src/swaps/terms.rs` writes it.

import { base64 } from "@scure/base";
import { FerryError } from "../errors.ts";
import type { Lock } from "../locks.ts";
import { join, outpoint, raw32, Reader, varint } from "../quay/codec.ts";
import type { Hex } from "../types.ts";

/** The funder has this long to get its funding mined. */
export const FUNDING_BLOCKS = 36;
/** From the last block in which the funding may become deep enough, any copy of the claimer claims for this long. */
export const COMEBACK_BLOCKS = 72;
/** The claimer first shows its secret only while this many blocks are left before the refund. */
export const CLAIM_BLOCKS = 36;
/** From the refund's height until the lock's timeout. */
export const UNLOCK_BLOCKS = 144;
export const CONFIRMATIONS_MAX = 12;
/** The least for either half, in units. */
export const SWAP_MIN = 100_000;
/** A funder takes no swap that leaves it fewer blocks to be mined in. */
const FUNDING_BLOCKS_MIN = 12;
const PREFIX = "swap1:";

/** The terms that the secret is derived from. */
export interface Binding {
  /** What the funder pays on Keelchain. */
  amount: number;
  refundHeight: number;
  /** How deep the funding must be before the claimer shows its secret. */
  confirmations: number;
  /** The outpoint of a coin of the funder's, which the funding must spend first. */
  coin: string;
  /** Eight bytes, big-endian. */
  salt: Hex;
}

export interface SwapTerms extends Binding {
  claimKey: Hex;
  refundKey: Hex;
}

const saltOf = ({ salt }: Binding) => varint(BigInt(`0x${salt}`));

export function encodeBinding(terms: Binding): Uint8Array {
  const numbers = [terms.amount, terms.refundHeight, terms.confirmations].map((it) => varint(it));
  return join(saltOf(terms), ...numbers, outpoint(terms.coin));
}

export function memoOf(terms: SwapTerms): string {
  const numbers = [terms.amount, terms.refundHeight, terms.confirmations].map((it) => varint(it));
  const keys = [terms.claimKey, terms.refundKey].map(raw32);
  return PREFIX + base64.encode(join(...numbers, ...keys, outpoint(terms.coin), saltOf(terms)));
}

/** The terms in a lock's memo, if it is a swap's. They are the payer's word. */
export function swapTermsIn(memo: string): SwapTerms | null {
  if (!memo.startsWith(PREFIX)) return null;
  try {
    const from = new Reader(base64.decode(memo.slice(PREFIX.length)));
    const terms = {
      amount: from.number(),
      refundHeight: from.number(),
      confirmations: from.number(),
      claimKey: from.raw32(),
      refundKey: from.raw32(),
      coin: `${from.txid()}:${from.number()}`,
      salt: from.bigint().toString(16).padStart(16, "0"),
    };
    return memoOf(terms) === memo ? terms : null;
  } catch {
    return null;
  }
}

/** The refund's height for a swap that begins at `tip`. */
export function refundHeightFrom(tip: number, confirmations: number): number {
  return tip + FUNDING_BLOCKS + confirmations + COMEBACK_BLOCKS + CLAIM_BLOCKS;
}

/** Why no swap may have these amounts and this depth, if none may. */
export function faultOfSize(amounts: number[], confirmations: number): string | null {
  if (!amounts.every((it) => it >= SWAP_MIN)) return `a swap must be of ${SWAP_MIN} units or more`;
  if (!(
    Number.isInteger(confirmations) &&
    confirmations >= 1 &&
    confirmations <= CONFIRMATIONS_MAX
  ))
    return `a swap waits for 1 to ${CONFIRMATIONS_MAX} confirmations`;
  return null;
}

/** Why `refundKey`'s wallet could never have funded this lock, if it couldn't. */
export function faultOfLock(lock: Lock, terms: SwapTerms, refundKey: Hex): string | null {
  if (terms.refundKey !== refundKey) return "the swap would be refunded to another key";
  const timeout = "keelchain_height" in lock.timeout ? lock.timeout.keelchain_height : 0;
  if (timeout < terms.refundHeight + UNLOCK_BLOCKS)
    return `the lock must last ${UNLOCK_BLOCKS} blocks past the swap's refund`;
  return faultOfSize([terms.amount, lock.amount], terms.confirmations);
}

/** The terms of a lock that is safe to fund at `tip`. Its payee and amounts are the caller's to check. */
export function termsToFund(lock: Lock, refundKey: Hex, tip: number): SwapTerms {
  const terms = swapTermsIn(lock.memo);
  if (!terms) throw new FerryError("the lock is no swap's");
  const fault =
    lock.state === "open" ? faultOfLock(lock, terms, refundKey) : "the lock is not open";
  if (fault) throw new FerryError(fault);
  const later = terms.refundHeight - refundHeightFrom(tip, terms.confirmations);
  if (later < FUNDING_BLOCKS_MIN - FUNDING_BLOCKS || later > FUNDING_BLOCKS_MIN)
    throw new FerryError("the swap's refund is too soon or too late");
  return terms;
}
