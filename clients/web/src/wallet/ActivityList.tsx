// All that has moved on both ledgers, in one list: what is under way first, and then the newest.

import type { ComponentChild } from "preact";
import { useEffect, useMemo, useRef } from "preact/hooks";
import { BlockTimes } from "../model/block-times.ts";
import { type Crossing, isFinished } from "../model/crossing.ts";
import { followReceipts } from "../model/receipts.ts";
import { useSite } from "../site.ts";
import { useLive } from "../ui/hooks.ts";
import type { Account } from "./account.ts";
import { KeelchainPayment, KeelchainReceipt } from "./KeelchainPayment.tsx";
import { Timeline } from "./Timeline.tsx";
import { Transfer } from "./Transfer.tsx";

interface Entry {
  isOpen: boolean;
  timeMs: number;
  row: ComponentChild;
}

export function useActivity(
  account: Account,
  crossings: Crossing[],
  tip: number,
): ComponentChild[] {
  const [{ bridge, pollMs }, { wallet, keelchain }] = [useSite(), account];
  const onFailure = (hasFailed: boolean) => (hasFailed ? 12 * pollMs : Infinity);
  const receipts = useLive(() => followReceipts(bridge, wallet), onFailure, [wallet]);
  useEffect(receipts.refresh, [keelchain.value?.balance]);
  // A withdrawal's Payout and a deposit's Refund are shown in their timelines.
  const received = (receipts.value ?? []).filter(({ txid }) =>
    crossings.every((crossing) => crossing.carrier?.txid !== txid),
  );
  // A deposit that Keelchain has is among the crossings.
  const sent = (keelchain.value?.sent ?? []).filter(
    ({ txid, address, state }) =>
      !["waiting", "mined", "buried"].includes(state) ||
      (!wallet.isDepositAddress(address) && !crossings.some((it) => it.id === `${txid}:0`)),
  );

  const blockTimes = useMemo(() => new BlockTimes(bridge.keelchain), [bridge]);
  const heights = useRef<number[]>([]);
  heights.current = [...crossings.filter(isFinished), ...received].map(({ height }) =>
    Math.min(height, tip),
  );
  const times = useLive(() => blockTimes.including(heights.current), onFailure);
  useEffect(times.refresh, [heights.current.join()]);
  const timeOf = (height: number) => times.value?.get(height) ?? Number.MAX_SAFE_INTEGER;

  const entries: Entry[] = [
    ...crossings.map((crossing) => ({
      isOpen: !isFinished(crossing),
      timeMs: isFinished(crossing) ? timeOf(crossing.height) : Number.MAX_SAFE_INTEGER,
      row: <Timeline key={crossing.id} crossing={crossing} account={account} />,
    })),
    ...sent.map((item) => ({
      isOpen: item.state === "dropped" || item.isFeeTooLow !== undefined,
      timeMs: item.signedMs ?? 0,
      row: <KeelchainPayment key={item.txid} item={item} account={account} />,
    })),
    ...(account.transfers.value?.items ?? []).map((item) => ({
      isOpen: false,
      timeMs: item.time_ms,
      row: <Transfer key={item.request} item={item} own={wallet.account} />,
    })),
    ...received.map((item) => ({
      isOpen: false,
      timeMs: timeOf(item.height),
      row: <KeelchainReceipt key={`received ${item.txid}`} item={item} />,
    })),
  ];
  entries.sort(
    (one, other) => Number(other.isOpen) - Number(one.isOpen) || other.timeMs - one.timeMs,
  );
  return entries.map((entry) => entry.row);
}
