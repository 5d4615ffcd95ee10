// A deposit's timeline. Quay's word settles a mint; for all before that, Keelchain's is fresher,
// and it is there when Quay isn't.

import type { Deposit, Payment } from "@ferrybridge/client";
import { type Clock, type Crossing, LATE_BLOCKS, type Step } from "./crossing.ts";
import { coins } from "./format.ts";

interface Spend {
  txid: string;
  is_refund: boolean;
  confirmations: number;
}

export function depositCrossings(rows: Deposit[], payments: Payment[], clock: Clock): Crossing[] {
  const paid = new Map(payments.map((payment) => [payment.outpoint, payment]));
  const known = new Set(rows.map((row) => row.outpoint));
  // One that a reorg took and the mempool doesn't hold was replaced, and its successor is listed.
  const isReplaced = (row: Deposit) => row.state === "reorged" && !paid.has(row.outpoint);
  const live = rows.filter((row) => row.advanced !== null || !isReplaced(row));
  return [
    ...live.map((row) => crossing(paid.get(row.outpoint) ?? paymentOf(row), row, clock)),
    ...payments.filter((it) => !known.has(it.outpoint)).map((it) => crossing(it, null, clock)),
  ];
}

/** Whether Quay is past the block that buried its Sweep. It may have no row for it any more. */
export function isMinted({ spender }: Payment, quayLagBlocks: number, burialBlocks: number) {
  return (
    spender !== null && !spender.is_refund && spender.confirmations - quayLagBlocks > burialBlocks
  );
}

function paymentOf(row: Deposit): Payment {
  const { outpoint, value, mined_height, refund_height, txid, state } = row;
  const is_refund = state === "refunding" || state === "refunded";
  const spender = txid ? { txid, is_refund, confirmations: row.confirmations } : null;
  const refundable = state === "refundable";
  return {
    outpoint,
    value,
    mined_height,
    refund_height,
    refundable,
    spender,
    is_fee_too_low: false,
  };
}

function crossing(payment: Payment, row: Deposit | null, clock: Clock): Crossing {
  const { outpoint, value, mined_height, refund_height, spender } = payment;
  const facts: Crossing["facts"] = [["Payment", { type: "deposit", id: outpoint }]];
  const isTaken = row?.state === "diverted" || row?.state === "lost";
  const spentAs = isTaken ? "Taken by" : spender?.is_refund ? "Refund" : "Into the vault";
  if (spender) facts.push([spentAs, { type: "transaction", id: spender.txid }]);
  const height = mined_height ?? clock.height + 1;
  const base = { id: outpoint, kind: "deposit" as const, value, height, facts, exit: null };
  const carrier = spender
    ? {
        name: spender.is_refund ? "Refund" : "Sweep",
        txid: spender.txid,
        isMined: spender.confirmations > 0,
      }
    : { name: "Payment", txid: outpoint, isMined: mined_height !== null };
  const common = { ...base, carrier };

  if (row && row.advanced !== null) {
    facts.push(["You got", coins(row.advanced)], ["Fee", coins(value - row.advanced)]);
    // One that has timed out is still its owner's to take back.
    if (!payment.refundable && !spender?.is_refund) {
      const steps = [PAID, { title: "Paid early on Quay by a lender" }];
      return {
        ...base,
        carrier: null,
        status: "Arrived early",
        tone: "good",
        steps,
        done: 2,
        hasArrived: true,
      };
    }
  }
  if (row?.state === "minted") {
    facts.push(["You got", coins(row.minted ?? 0)], ["Fee", coins(value - (row.minted ?? 0))]);
    return {
      ...common,
      status: "Arrived",
      tone: "good",
      steps: minting(null, clock),
      done: 4,
      hasArrived: true,
    };
  }
  if (isTaken) {
    const detail =
      "It was spent by neither the bridge's vault nor your refund. Tell the bridge's members.";
    const steps = [PAID, { title: "Taken by an unknown transaction", detail }];
    const status = row.state === "lost" ? "Lost" : "Being taken";
    return { ...base, carrier: null, status, tone: "attention", steps, done: 1 };
  }
  if (spender?.is_refund) {
    const isBuried = row?.state === "refunded" || spender.confirmations >= clock.burialBlocks;
    const steps = refunding(spender, clock);
    const isUnmined = spender.confirmations === 0;
    return isBuried
      ? { ...common, status: "Refunded", tone: "neutral", steps, done: 4 }
      : { ...common, status: "Refunding", tone: "busy", steps, done: 3, mayBump: isUnmined };
  }
  const steps = minting(spender, clock);
  const after = (blocks: number) => ({ blocks, mayBeSooner: row?.fast ?? payment.fast });
  if (payment.is_fee_too_low) {
    const detail =
      "It offers less than the next block takes, so nobody can say when it will be mined.";
    const status = "Fee too low";
    return {
      ...common,
      status,
      tone: "attention",
      steps: steps.with(0, { ...PAID, detail }),
      done: 0,
      left: "underpaid",
    };
  }
  if (mined_height === null && !spender?.confirmations) {
    return {
      ...common,
      status: "Waiting for a block",
      tone: "busy",
      steps,
      done: 0,
      left: after(clock.burialBlocks + 1),
    };
  }
  if (spender && spender.confirmations > 0) {
    const done = spender.confirmations >= clock.burialBlocks ? 3 : 2;
    return {
      ...common,
      status: "Confirming",
      tone: "busy",
      steps,
      done,
      left: after(clock.burialBlocks - spender.confirmations),
    };
  }
  if (payment.refundable) {
    const exit = { open: true as const };
    const steps = refunding(null, clock);
    return { ...common, status: "Refundable", tone: "attention", steps, done: 2, exit };
  }
  const exit = { open: false as const, inBlocks: Math.max(1, (refund_height ?? 0) - clock.height) };
  if (row?.state === "unsweepable" || row?.state === "expiring") {
    const detail =
      row.state === "expiring"
        ? "It is too near its timeout to cross safely."
        : "It is too small or too large to cross.";
    const steps = refunding(null, clock).with(1, { title: "Waiting for its timeout", detail });
    return { ...common, status: "Can't cross", tone: "attention", steps, done: 1, exit };
  }
  if (row?.state === "held") {
    const detail =
      `At today's fees this would cost over ${row.fee_cap_percent}% of it, which its address ` +
      "doesn't allow. It goes on when fees fall.";
    const held = steps.with(1, { ...steps[1]!, detail });
    return {
      ...common,
      status: "Held",
      tone: "attention",
      steps: held,
      done: 1,
      exit,
      left: "underpaid",
    };
  }
  const left = clock.height - height >= LATE_BLOCKS ? "late" : after(clock.burialBlocks);
  return { ...common, status: "Received", tone: "busy", steps, done: 1, exit, left };
}

const PAID: Step = { title: "Paid on Keelchain", detail: "Waiting for the next block." };

function minting(sweep: Spend | null, { burialBlocks }: Clock): Step[] {
  return [
    PAID,
    {
      title: "Moved into the bridge's vault",
      detail: sweep
        ? "Signed, and waiting for a block."
        : "Waiting for the bridge's operators to sign for it.",
    },
    { title: "Confirmed", depth: [sweep?.confirmations ?? 0, burialBlocks] },
    { title: "Arrived on Quay", detail: "Waiting for Quay to see the last block." },
  ];
}

function refunding(refund: Spend | null, { burialBlocks }: Clock): Step[] {
  return [
    PAID,
    { title: "Timed out" },
    {
      title: refund ? "Refund sent" : "Refund it",
      detail: "It didn't cross in time. Only your key can take it back.",
    },
    { title: "Back on Keelchain", depth: [refund?.confirmations ?? 0, burialBlocks] },
  ];
}
