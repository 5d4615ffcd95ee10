// What a timeline shows. It is worked out afresh from the ledgers each time, so a reorg or a fee
// bump needs no special case: the crossing is simply somewhere else.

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
  /** The transaction that carries it now, and whether a block holds that. */
  carrier: { name: string; txid: string; isMined: boolean } | null;
  /** The way out that is open, or how far off it is. */
  exit: { open: true } | { open: false; inBlocks: number } | null;
  /** Whether its Refund waits in the mempool, and could be sent again at today's fee rate. */
  mayBump?: boolean;
  facts: [string, string][];
}

/** What every timeline is measured against. */
export interface Clock {
  height: number;
  burialBlocks: number;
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
