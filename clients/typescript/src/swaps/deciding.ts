// What each side of a swap does next, given what both ledgers show. It has no I/O, and a test holds it
// to the decisions of `crates/roles/wallet/src/swaps/deciding.rs`, which has the reasons.

import type { Hex } from "../types.ts";
import type { Side } from "./swap.ts";
import { CLAIM_BLOCKS, COMEBACK_BLOCKS, UNLOCK_BLOCKS } from "./terms.ts";

/** Quay has a lock's row until at least this long after the refund's height. */
const ROW_KEPT_BLOCKS = 14 * 144;

/**
 * How far a swap has got. It is `locked` on Quay, `funded` on Keelchain, and `claiming` once the secret is
 * out. It is `unwinding` if it is off. The rest are endings: `swapped`; `returned`, `refunded` and
 * `cancelled`, with this side's coins back; and `lost`, after too long an absence or too deep a reorg.
 */
export type SwapState =
  | ("locked" | "funded" | "claiming" | "unwinding")
  | ("swapped" | "returned" | "refunded" | "cancelled" | "lost");

export function hasEnded(state: SwapState | null): boolean {
  return state !== null && !["locked", "funded", "claiming", "unwinding"].includes(state);
}

/** It is `forgotten` if it has no row, and `unknown` if Quay doesn't answer. */
export type LockSight = "unknown" | "live" | "unlocked" | "returned" | "forgotten";

/** A transaction that Keelchain has. One in the mempool has a depth of 0. */
export interface Seen {
  txid: Hex;
  depth: number;
}

/** What has become of the swap's coin. A `spend` of the swap's output with no secret is the refund. */
export type Funding =
  | { is: "none" }
  | ({ is: "displaced" } & Seen)
  | ({ is: "made"; spend: (Seen & { secret: Hex | null }) | null } & Seen);

export interface Sight {
  tip: number;
  lock: LockSight;
  funding: Funding;
}

export type Sending = "funding" | "cancellation" | "claim" | "refund";

export interface Decision {
  state: SwapState;
  /** Whether it needs no more looks, since its ending is buried. */
  isFinal: boolean;
  /** What must be in Keelchain's mempool, at the going rate. */
  send: Sending | null;
  unlocks: boolean;
}

interface Timing {
  refundHeight: number;
  confirmations: number;
}

const wait = (state: SwapState): Decision => ({
  state,
  isFinal: false,
  send: null,
  unlocks: false,
});
const send = (state: SwapState, send: Sending): Decision => ({ ...wait(state), send });
const end = (state: SwapState): Decision => ({ ...wait(state), isFinal: true });
const isGone = (lock: LockSight) => lock === "returned" || lock === "forgotten";

export function decide(swap: Timing & { side: Side }, seen: Sight, burialBlocks: number): Decision {
  const isStale = seen.lock === "forgotten" && seen.tip < swap.refundHeight + ROW_KEPT_BLOCKS;
  const sight: Sight = isStale ? { ...seen, lock: "unknown" } : seen;
  const [{ side }, burial] = [swap, Math.max(burialBlocks, swap.confirmations)];
  if (side.is === "claimer") return asClaimer(swap, sight, side.hasShown, burial);
  const decision = asFunder(swap, sight, side, burial);
  const mayBeLive = sight.lock === "live" || sight.lock === "unknown";
  return { ...decision, unlocks: !!side.secret && mayBeLive && decision.state !== "refunded" };
}

/** Whether a funding that has this depth at `tip` may be claimed once it is deep enough. */
function hasTime({ refundHeight, confirmations }: Timing, tip: number, depth: number): boolean {
  const deepAt = tip - depth + confirmations;
  return Math.max(tip, deepAt + COMEBACK_BLOCKS) + CLAIM_BLOCKS <= refundHeight;
}

function asClaimer(swap: Timing, sight: Sight, hasShown: boolean, burial: number): Decision {
  const { tip, lock, funding } = sight;
  const made = funding.is === "made" ? funding : null;
  const [depth, spend] = [made?.depth ?? 0, made?.spend];
  if (spend?.secret && spend.depth >= swap.confirmations) {
    const unlocks = lock === "live";
    const isFinal = spend.depth >= burial && lock !== "unknown" && !unlocks;
    return { state: "swapped", isFinal, send: null, unlocks };
  }
  if (spend?.secret && spend.depth > 0) return wait("claiming");
  if (isGone(lock)) return end("returned");
  const isInTime = hasTime(swap, tip, depth);
  const isDue = hasShown || lock === "unlocked" || (depth >= swap.confirmations && isInTime);
  if (made && !spend?.depth && isDue) return send("claiming", "claim");
  if (lock === "unlocked" && tip > swap.refundHeight + UNLOCK_BLOCKS) return end("lost");
  if (funding.is === "displaced" || !isInTime) return wait("unwinding");
  return wait(depth === 0 ? "locked" : "funded");
}

function asFunder(
  swap: Timing,
  { tip, lock, funding }: Sight,
  { hasAgreed, secret }: Side & { is: "funder" },
  burial: number,
): Decision {
  const isPaid = lock === "unlocked";
  if (funding.is === "none" || (funding.is === "made" && funding.depth === 0)) {
    const isOn = isPaid || (!isGone(lock) && hasTime(swap, tip, 0));
    return hasAgreed && isOn ? send("locked", "funding") : send("unwinding", "cancellation");
  }
  const { depth } = funding;
  if (funding.is === "displaced") {
    if (depth >= burial) return end("cancelled");
    return depth === 0 ? send("unwinding", "cancellation") : wait("unwinding");
  }
  const { spend } = funding;
  const isBuried = spend !== null && spend.depth >= burial;
  if (isBuried && !spend.secret) return end("refunded");
  if (isPaid) {
    const state = depth >= swap.confirmations ? "swapped" : "claiming";
    return { ...wait(state), isFinal: depth >= burial };
  }
  if (isBuried && isGone(lock)) return end(lock === "returned" ? "lost" : "swapped");
  if (secret && !isGone(lock)) return wait("claiming");
  if (!spend?.depth && tip >= swap.refundHeight) return send("unwinding", "refund");
  return wait(hasTime(swap, tip, depth) ? "funded" : "unwinding");
}
