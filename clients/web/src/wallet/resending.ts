// Requests that had no answer. Each is sent again until it has one, which is shown until it is read.

import {
  ExpiredError,
  MayHaveLandedError,
  RefusedError,
  RejectedError,
  type SignedRequest,
  type Wallet,
} from "@ferrybridge/client";
import { useLayoutEffect, useState } from "preact/hooks";
import { useSite } from "../site.ts";
import { useLive } from "../ui/hooks.ts";

export interface Ending {
  request: SignedRequest;
  /** It is `unknown` if it can't land any more, and no node shows whether it did. */
  outcome: "made" | "refused" | "rejected" | "expired" | "unknown";
}

export interface Resending {
  waiting: SignedRequest[];
  endings: Ending[];
  /** The user has read it. Until then the payee of one that was made can't be paid again. */
  dismiss: (ending: Ending) => void;
}

export function useResending(wallet: Wallet): Resending {
  const { pollMs } = useSite();
  const [ended] = useState(() => new Map<string, Ending>());
  const [, setDismissed] = useState<Ending>();
  // Locking the wallet, or going to another page, takes away the form that would show an outcome.
  useLayoutEffect(() => () => wallet.abandon(), [wallet]);
  // A second try with the same terms is the very same request, whose ending is then open again.
  for (const { signature } of wallet.pending) {
    if (ended.get(signature)?.outcome !== "made") ended.delete(signature);
  }
  const waiting = () => wallet.unanswered.filter((it) => !ended.has(it.signature));
  const resend = async (request: SignedRequest) => {
    const outcome = await outcomeOf(wallet, request);
    if (outcome) ended.set(request.signature, { request, outcome });
  };
  useLive(() => Promise.all(waiting().map(resend)), 4 * pollMs, [wallet]);
  const dismiss = (ending: Ending) => {
    if (ending.outcome === "made") wallet.dismiss(ending.request);
    ended.delete(ending.request.signature);
    setDismissed(ending);
  };
  return { waiting: waiting(), endings: [...ended.values()], dismiss };
}

async function outcomeOf(
  wallet: Wallet,
  request: SignedRequest,
): Promise<Ending["outcome"] | null> {
  try {
    await wallet.resend(request);
    return "made";
  } catch (error) {
    if (error instanceof RefusedError) return "refused";
    if (error instanceof RejectedError) return "rejected";
    if (error instanceof ExpiredError) return "expired";
    return error instanceof MayHaveLandedError ? "unknown" : null;
  }
}
