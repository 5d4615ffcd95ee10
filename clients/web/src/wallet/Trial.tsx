// A device that won't sign for a taproot leaf could pay a deposit, and never take it back.

import type { Wallet } from "@ferrybridge/client";
import { useMemo, useState } from "preact/hooks";
import { useSite } from "../site.ts";
import { SignElsewhere } from "./SignElsewhere.tsx";

export interface Trial {
  /** Whether the wallet's signer is yet to show that it can sign a Refund. */
  isDue: boolean;
  /** Throws while it is due. Call it before a deposit address is used or shown. */
  demand: () => void;
  pass: (psbt: string) => Promise<void>;
}

export function useTrial(wallet: Wallet): Trial {
  const { storage, network } = useSite().bridge;
  const key = `ferrybridge/${network.id}/trial/${wallet.keys.refundKey}`;
  const [isDue, setDue] = useState(() => !wallet.keys.canSign && storage.getItem(key) === null);
  const pass = async (psbt: string) => {
    await wallet.checkTrialRefund(psbt);
    storage.setItem(key, "passed");
    setDue(false);
  };
  const demand = () => {
    if (isDue) throw new Error("have your other wallet sign the trial refund first");
  };
  return { isDue, demand, pass };
}

export function TrialRefund({ wallet, trial }: { wallet: Wallet; trial: Trial }) {
  const unsigned = useMemo(() => wallet.trialRefundPsbt(), [wallet]);
  return (
    <SignElsewhere {...{ wallet, unsigned }} to={wallet.keys.address} check={trial.pass}>
      Before your first deposit, it must sign this trial refund, of coins that don't exist. A device
      that can't could never take a deposit back.
    </SignElsewhere>
  );
}
