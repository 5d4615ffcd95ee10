// How a crossing was taken back, which the history doesn't record.

import type { Bridge, Item } from "@ferrybridge/client";
import type { Ending } from "../model/explorer.ts";
import { wasCancelled } from "../model/withdrawal.ts";
import { useSite } from "../site.ts";
import { useLive } from "../ui/hooks.ts";

export function useEnding(item: Item): Ending | undefined {
  const { bridge, pollMs } = useSite();
  const keys = ["state" in item && item.state, "txid" in item && item.txid];
  const pauseMs = (hasFailed: boolean) => (hasFailed ? 12 * pollMs : Infinity);
  return useLive(() => endingOf(bridge, item), pauseMs, keys).value;
}

async function endingOf(bridge: Bridge, item: Item): Promise<Ending> {
  if (item.kind === "withdrawal" && item.state === "reclaimed") {
    const row = await bridge.withdrawal(item.id);
    return row ? { wasCancelled: wasCancelled(row) } : {};
  }
  if (item.kind !== "deposit" || !item.state.startsWith("refund") || !item.txid) return {};
  const { inputs, outputs } = await bridge.keelchain.transaction(item.txid);
  // A Refund that spends other coins too has no share that is this deposit's.
  if (inputs.length > 1) return {};
  return { refunded: outputs.reduce((sum, { amount }) => sum + Number(amount), 0) };
}
