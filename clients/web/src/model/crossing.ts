// What a timeline shows. It is worked out afresh from the ledgers each time, so a reorg or a fee
// bump needs no special case: the crossing is simply somewhere else.

import type { Name } from "./explorer.ts";
import { about, coins } from "./format.ts";

export interface Step {
  title: string;
  /** Shown while this is the step under way. */
  detail?: string;
  /** How deep its transaction is, and how deep it must get. */
  depth?: [number, number];
}

export interface Crossing {
  /** A deposit's outpoint or a withdrawal's number. Neither changes with a Sweep's or Payout's id. */
  id: string;
  kind: "deposit" | "withdrawal";
  value: number;
  /** Keelchain's height when it began, for sorting. */
  height: number;
  status: string;
  tone: "busy" | "good" | "attention" | "neutral";
  steps: Step[];
  /** How many of the steps are behind it. */
  done: number;
  /** Until its coins arrive. It is missing once they have, or if it has timed out. */
  left?: Left;
  /** Whether its coins can be spent at the other end. */
  hasArrived?: boolean;
  /** The transaction that carries it now, and whether a block holds that. */
  carrier: { name: string; txid: string; isMined: boolean } | null;
  /** The way out that is open, or how far off it is. */
  exit: { open: true } | { open: false; inBlocks: number } | null;
  /** Whether its Refund waits in the mempool, and could be sent again at today's fee rate. */
  mayBump?: boolean;
  /** Whether it is a withdrawal that no batch has taken yet. */
  mayCancel?: boolean;
  facts: [string, string | Name][];
}

/** Blocks, or why no wait can be given. */
export type Left = { blocks: number; mayBeSooner?: boolean } | keyof typeof NO_ESTIMATE;

const NO_ESTIMATE = {
  late: "Taking longer than usual",
  underpaid: "Waiting for fees to fall",
  down: "Waiting for Quay",
  halted: "Stopped by a deep reorg",
};

/** Quay's own quotes warn of operators after as many. */
export const LATE_BLOCKS = 4;

/** What every timeline is measured against. */
export interface Clock {
  height: number;
  burialBlocks: number;
  /** What Quay charges for a request. */
  quayFee: number;
}

export function nameOf({ kind, value }: Crossing): string {
  return `${kind === "deposit" ? "Deposit" : "Withdrawal"} of ${coins(value)}`;
}

/** A crossing as it stands while the bridge does no work. It keeps only what Keelchain does by itself. */
export function stopped(crossing: Crossing, why: "down" | "halted"): Crossing {
  const { kind, done, steps, exit, left } = crossing;
  const isFrozen = kind === "withdrawal" && !crossing.hasArrived && !isFinished(crossing);
  if (left === undefined && !isFrozen) return crossing;
  const isOnKeelchain = kind === "deposit" && done === 0;
  const detail = "The bridge has stopped, so nobody is working on it.";
  return {
    ...crossing,
    // Its payer can still speed it up or give it up.
    left: left === "underpaid" ? left : left && why,
    mayCancel: false,
    steps: isOnKeelchain || !left ? steps : steps.with(done, { ...steps[done]!, detail }),
    // A withdrawal times out by the blocks that Quay has seen.
    exit: isFrozen && (why === "halted" || !exit?.open) ? null : exit,
  };
}

export function isUnderWay(crossing: Crossing): boolean {
  return crossing.left !== undefined;
}

/** Blocks come at random, so the time since the last tells nothing, and this falls only with each. */
export function timeLeft({ left }: Crossing, blockMs: number | null): string | null {
  if (left === undefined) return null;
  if (typeof left === "string") return NO_ESTIMATE[left];
  if (left.blocks <= 0) return "Any moment now";
  const time = about(left.blocks, blockMs).replace("a", "A");
  return `${time} left${left.mayBeSooner ? ", or less" : ""}`;
}

/** What has happened between two looks that is worth a notification. */
export function news(before: Crossing[], after: Crossing[]): { id: string; text: string }[] {
  const earlier = new Map(before.map((crossing) => [crossing.id, crossing]));
  return after.flatMap((now) => {
    const [old, id] = [earlier.get(now.id), now.id];
    if (old && !old.hasArrived && now.hasArrived) return { id, text: `${nameOf(now)} has arrived` };
    const isDue = old && !old.exit?.open && now.exit?.open;
    return isDue ? { id, text: `${nameOf(now)} timed out: take it back` } : [];
  });
}

export function isFinished(crossing: Crossing): boolean {
  return crossing.done === crossing.steps.length;
}

/** Why a crossing isn't where it was a moment ago, if it has gone back or changed transaction. */
export function setback(before: Crossing, after: Crossing): string | null {
  const [old, now] = [before.carrier, after.carrier];
  if (!old || isFinished(before)) return null;
  const isSameStage = now?.name === old.name;
  const wasUnmined = isSameStage && old.isMined && !now.isMined;
  if (wasUnmined || (after.done < before.done && !after.exit?.open)) {
    return "A reorg undid its block. The timeline carries on from here.";
  }
  if (isSameStage && now.txid !== old.txid) {
    return `Another transaction replaced its ${old.name.toLowerCase()}. This timeline follows the new one.`;
  }
  return null;
}
