// Failures, in words that say what happened to the coins and what to do next.

import {
  ForkError,
  MayHaveLandedError,
  ProofError,
  RefusedError,
  RejectedError,
  UnansweredError,
  UnreachableError,
  VersionError,
} from "@ferrybridge/client";

const REASON_CHARACTERS_MAX = 160;

/** Of a request that nodes rejected, which nothing proves. */
export const NOT_FINAL =
  "Only a dishonest node could still land it, within minutes, and never beside another try from here.";

export function isLie(error: unknown): boolean {
  return error instanceof ProofError || error instanceof ForkError;
}

/** Whether a request that ended like this may yet be carried out. */
export function isUnanswered(error: unknown): boolean {
  return [UnreachableError, ProofError, VersionError].some((kind) => error instanceof kind);
}

/** For a payment that a person asked for. They are about to be told, so their next try is meant. */
export function toBeShown(error: unknown): never {
  if (error instanceof MayHaveLandedError) error.dismiss();
  throw error;
}

export function explain(error: unknown): string {
  if (error instanceof ForkError) {
    return "Quay's sequencers have signed two rival blocks. Don't trust its balances, and don't deposit.";
  }
  if (error instanceof ProofError) {
    return "This node gave an answer that fails its proof, so the answer was thrown away. Use another relay.";
  }
  if (error instanceof UnansweredError) {
    return "Nothing was signed. First read and dismiss what this page says of your earlier request to that payee.";
  }
  if (error instanceof UnreachableError) return "Quay doesn't answer just now.";
  // A node wrote these words, so they must not pass for the app's own advice.
  if (error instanceof RejectedError || error instanceof RefusedError) {
    const reason = error.message.replace(/[^ -~]|"/g, "").slice(0, REASON_CHARACTERS_MAX);
    return `It was turned down. The node's reason, which nothing checks: "${reason}".`;
  }
  // The browser's own words, such as "Failed to fetch", say nothing that a user can act on.
  if ([TypeError, SyntaxError, DOMException].some((kind) => error instanceof kind)) {
    console.error(error);
    return "An answer didn't come, or couldn't be read. Check your connection, and try again.";
  }
  const message = error instanceof Error ? error.message : String(error);
  return message.charAt(0).toUpperCase() + message.slice(1).replace(/\.?$/, ".");
}
