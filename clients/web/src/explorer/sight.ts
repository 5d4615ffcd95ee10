// How far the indexer's account of the bridge reaches, against Keelchain itself.

import type { Sight } from "../model/explorer.ts";
import { standstill } from "../model/overview.ts";
import { ask, type Overview } from "../model/server.ts";
import { useSite } from "../site.ts";
import { useLive } from "../ui/hooks.ts";

/** Undefined until the indexer has answered. */
export function useSight(): Sight | undefined {
  const { bridge, pollMs, lateBlocks } = useSite();
  const look = async (): Promise<Sight> => {
    // Keelchain is asked first, so that a slow answer can't make Quay seem late.
    const tip = await bridge.keelchain.height().catch(() => null);
    const [newest] = (await bridge.history.items({ kind: ["keelchain_block"], limit: 1 })).items;
    const seen = newest?.kind === "keelchain_block" ? newest.keelchain_height : null;
    return { seen, tip, isStale: seen !== null && tip !== null && tip - seen >= lateBlocks };
  };
  return useLive(look, 2 * pollMs).value;
}

/** Why no coins cross, if the relay says that none do. */
export function useStandstill(): string | null {
  const { value, error } = useLive(() => ask<Overview>("overview.json"), 4 * useSite().pollMs);
  return value && !error ? standstill(value) : null;
}

/** A transaction's confirmations on Keelchain: 0 while it waits, and null if it is unknown or not asked for. */
export function useConfirmations(txid: string | undefined): number | null {
  const { bridge, pollMs } = useSite();
  const ask = async () => {
    if (!txid) return null;
    const found = await bridge.keelchain.call<{ confirmations?: number }>("getrawtransaction", [
      txid,
      1,
    ]);
    return Math.max(0, Number(found.confirmations) || 0);
  };
  return useLive(() => ask().catch(() => null), 2 * pollMs, [txid]).value ?? null;
}
