// A withdrawal's timeline. It goes by the withdrawal's number, whoever pays it and at what fee.

import type { Withdrawal } from "@ferrybridge/client";
import { type Clock, type Crossing, LATE_BLOCKS, type Step } from "./crossing.ts";
import { coins } from "./format.ts";

const REQUESTED: Step = { title: "Accepted on Quay" };

/** `sent` is a transaction in the mempool that pays it. */
export function withdrawalCrossing(row: Withdrawal, clock: Clock, sent?: string): Crossing {
  // Quay charges once for all the parts of a request, and a reclaim gives back only the rest.
  const fee =
    (row.state === "reclaimed" ? 0 : row.fee) + (row.parts_after === 0 ? clock.quayFee : 0);
  const facts: Crossing["facts"] = [
    ["Number", { type: "withdrawal", id: row.id }],
    ["To", { type: "address", id: row.address }],
    ["Fee", coins(fee)],
  ];
  const payout = row.txid ?? (row.state === "batched" ? sent : undefined);
  if (payout) facts.push(["Payout", { type: "transaction", id: payout }]);
  const { confirmations } = row;
  const common = {
    id: String(row.id),
    kind: "withdrawal" as const,
    value: row.amount,
    height: row.requested_height,
    carrier: row.txid ? { name: "Payout", txid: row.txid, isMined: confirmations > 0 } : null,
    exit: null,
    mayCancel: row.state === "queued",
    facts,
    steps: [
      REQUESTED,
      { title: "Ready to be paid", detail: "It shares a transaction with others, to save fees." },
      { title: "Paid on Keelchain", detail: "Any operator may pay it, from its own coins." },
      { title: "Confirmed", depth: [confirmations, clock.burialBlocks] },
    ] satisfies Step[],
  };
  switch (row.state) {
    case "queued":
    case "batched": {
      const exit = { open: false, inBlocks: Math.max(1, row.reclaim_height - clock.height) };
      const done = row.state === "queued" ? 1 : 2;
      const status = payout ? "Sent, waiting for a block" : "Waiting for an operator";
      const isLate = !payout && clock.height - row.requested_height >= LATE_BLOCKS;
      return { ...common, status, tone: "busy", done, exit, left: isLate ? "late" : { blocks: 1 } };
    }
    case "mined":
      return { ...common, status: "Paid, confirming", tone: "busy", done: 3, hasArrived: true };
    case "paid":
      return { ...common, status: "Paid", tone: "good", done: 4, hasArrived: true };
    case "reclaimable": {
      const [steps, exit] = [reclaiming(row), { open: true as const }];
      return { ...common, status: "Reclaimable", tone: "attention", steps, done: 2, exit };
    }
    case "reclaiming":
      return { ...common, status: "Reclaiming", tone: "busy", steps: reclaiming(row), done: 3 };
    case "reclaimed":
      if (wasCancelled(row)) {
        const steps = [REQUESTED, { title: "Back on Quay, with the payout's fee" }];
        return { ...common, status: "Cancelled", tone: "neutral", steps, done: steps.length };
      }
      return { ...common, status: "Reclaimed", tone: "neutral", steps: reclaiming(row), done: 4 };
  }
}

/** Whether its owner took it back before it had timed out. */
export function wasCancelled(row: Withdrawal): boolean {
  return row.state === "reclaimed" && row.updated_height < row.reclaim_height;
}

function reclaiming(row: Withdrawal): Step[] {
  const isFromVault = row.reclaim_form === "from_vault" && row.state !== "reclaimed";
  return [
    REQUESTED,
    { title: "Nobody paid in time" },
    {
      title: row.state === "reclaimable" ? "Reclaim it" : "Reclaim sent",
      detail: "Your coins are safe in escrow. You need no operator for this.",
    },
    isFromVault
      ? {
          title: "Paid out of the vault",
          detail: "If an operator returns, they come back on Quay.",
        }
      : {
          title: "Back on Quay, with the payout's fee",
          detail: "Quay first makes sure that nobody can still pay it.",
        },
  ];
}
