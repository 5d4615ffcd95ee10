// Failures, in words that say what happened to the coins and what to do next.

import { ForkError, ProofError, UnreachableError } from "@ferrybridge/client";

export function isLie(error: unknown): boolean {
  return error instanceof ProofError || error instanceof ForkError;
}

/** Whether a request that ended like this may yet be carried out. */
export function isUnanswered(error: unknown): boolean {
  return error instanceof UnreachableError || error instanceof ProofError;
}

export function explain(error: unknown): string {
  if (error instanceof ForkError) {
    return "Quay's sequencers have signed two rival blocks. Don't trust its balances, and don't deposit.";
  }
  if (error instanceof ProofError) {
    return "This node gave an answer that fails its proof, so the answer was thrown away. Use another relay.";
  }
  if (error instanceof UnreachableError) return "Quay doesn't answer just now.";
  const message = error instanceof Error ? error.message : String(error);
  return message.charAt(0).toUpperCase() + message.slice(1).replace(/\.?$/, ".");
}
