// What the explorer says when it has nothing to show. It promises only what may yet happen.

import { count } from "./format.ts";

export interface Known {
  /** Whether Quay, as the indexer has it, has stopped following Keelchain. */
  isStale: boolean;
  /** Of the transaction that is asked for, if Keelchain has it. */
  confirmations: number | null;
  burialBlocks: number;
}

type Words = [title: string, detail: string];

/** The transaction that a text could name. */
export function txidIn(text: string): string | undefined {
  return /^([0-9a-f]{64})(:\d+)?$/i.exec(text)?.[1]?.toLowerCase();
}

/** For a search with no match. A well-formed account or address always has one. */
export function unmatched(text: string, known: Known): Words {
  if (txidIn(text)) return unlisted(known);
  if (/^\d{1,20}$/.test(text)) return ["No withdrawal or block has that number yet", ""];
  if (/^[0-9a-f]+(:\d*)?$/i.test(text)) {
    const digits = count(text.replace(/:.*/, "").length, "character");
    return [
      "That is not a whole id",
      `A txid, request or hash has 64 characters. This has ${digits}.`,
    ];
  }
  return [
    "That is not an address, account or id of this network",
    "Look for a mistyped or missing character.",
  ];
}

/** For a hash that the indexer doesn't know. */
export function unlisted({ isStale, confirmations, burialBlocks }: Known): Words {
  const stopped = "Nothing new is listed until Quay and the indexer go on.";
  if (confirmations === null) {
    const waiting = "A deposit appears once it is mined, and this page keeps looking.";
    return ["Nothing of the bridge's has that name yet", isStale ? stopped : waiting];
  }
  if (confirmations === 0) {
    const waiting = "If it is the bridge's, it appears once it is mined.";
    return ["This transaction is waiting to be mined", isStale ? stopped : waiting];
  }
  const title = `This transaction is mined, with ${count(confirmations, "confirmation")}`;
  if (isStale) return [title, stopped];
  if (confirmations <= burialBlocks) {
    return [
      title,
      `A Challenge, a Take or a false claim may be listed only once it has ${burialBlocks}.`,
    ];
  }
  return [title, "The indexer has no deposit, withdrawal, claim or Challenge with it."];
}
