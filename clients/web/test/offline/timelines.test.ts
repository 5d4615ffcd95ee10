// What a timeline says for each thing that the two ledgers can say.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Deposit, parseCoins, type Payment, type Withdrawal } from "@ferrybridge/client";
import { ticks } from "../../src/model/chart.ts";
import { news, setback, stopped, timeLeft } from "../../src/model/crossing.ts";
import { depositCrossings, isMinted } from "../../src/model/deposit.ts";
import { explain } from "../../src/model/errors.ts";
import { amount, date, wait } from "../../src/model/format.ts";
import { withdrawalCrossing } from "../../src/model/withdrawal.ts";

const CLOCK = { height: 100, burialBlocks: 6, quayFee: 100 };
const COMMON = { account: "a", reason: "", updated_height: 99, txid: null, confirmations: 0 };
const MINED = { outpoint: "p:0", value: 5, mined_height: 60, refund_height: 107 };
const PAYMENT: Payment = { ...MINED, refundable: false, spender: null, is_fee_too_low: false };
const SLOW = { fast: false, advanced: null, advanced_height: null };
const ROW: Deposit = { ...COMMON, ...MINED, ...SLOW, state: "signing", minted: null };
const WITHDRAWAL: Withdrawal = {
  ...COMMON,
  id: 7,
  address: "b",
  amount: 5,
  fee: 1,
  parts_after: 0,
  state: "batched",
  requested_height: 95,
  reclaim_height: 113,
  reclaim_form: null,
};

function statuses(rows: Deposit[], payments: Payment[]): string[] {
  return depositCrossings(rows, payments, CLOCK).map((crossing) => crossing.status);
}

test("Keelchain's word overrides a Quay that has stood still", () => {
  const spender = { txid: "r", is_refund: true, confirmations: 6 };
  assert.deepEqual(statuses([ROW], [{ ...PAYMENT, refundable: true }]), ["Refundable"]);
  assert.deepEqual(statuses([ROW], [{ ...PAYMENT, spender }]), ["Refunded"]);
});

test("only Quay can say that a deposit is minted", () => {
  const swept = { ...PAYMENT, spender: { txid: "s", is_refund: false, confirmations: 20 } };
  assert.deepEqual(statuses([], [swept]), ["Confirming"]);
  assert.deepEqual(statuses([{ ...ROW, state: "minted", minted: 4 }], [swept]), ["Arrived"]);
});

test("a deposit that was reorged out and then replaced has one timeline", () => {
  const successor = { ...PAYMENT, outpoint: "q:0", mined_height: null };
  assert.deepEqual(statuses([{ ...ROW, state: "reorged" }], [successor]), ["Waiting for a block"]);
});

test("a reorg is noticed even while the Sweep only waits in the mempool", () => {
  const signed = { ...PAYMENT, spender: { txid: "s", is_refund: false, confirmations: 0 } };
  const [before, after] = depositCrossings([], [signed, { ...signed, mined_height: null }], CLOCK);
  assert.match(setback(before!, after!) ?? "", /reorg/);
});

test("the way out counts down, and opens only when it is due", () => {
  assert.deepEqual(depositCrossings([ROW], [], CLOCK)[0]?.exit, { open: false, inBlocks: 7 });
  assert.deepEqual(withdrawalCrossing(WITHDRAWAL, CLOCK).exit, { open: false, inBlocks: 13 });
  const due = withdrawalCrossing({ ...WITHDRAWAL, state: "reclaimable" }, CLOCK);
  assert.deepEqual(due.exit, { open: true });
});

test("a withdrawal keeps its timeline when its payout is lost or replaced", () => {
  const waiting = withdrawalCrossing(WITHDRAWAL, CLOCK);
  const paidBy = (txid: string, confirmations: number) =>
    withdrawalCrossing({ ...WITHDRAWAL, state: "mined", txid, confirmations }, CLOCK);
  assert.equal(setback(waiting, paidBy("x", 1)), null);
  assert.equal(setback(paidBy("x", 1), paidBy("x", 2)), null);
  assert.match(setback(paidBy("x", 2), waiting) ?? "", /reorg/);
  assert.match(setback(paidBy("x", 2), paidBy("y", 1)) ?? "", /replaced its payout/);
  assert.equal(paidBy("y", 1).id, waiting.id);
});

test("the time left falls with each block, and isn't given for a crossing that is late", () => {
  const left = (payment: Partial<Payment>) =>
    timeLeft(depositCrossings([], [{ ...PAYMENT, ...payment }], CLOCK)[0]!, 600_000);
  const swept = (confirmations: number) => ({
    spender: { txid: "s", is_refund: false, confirmations },
  });
  assert.equal(left({ mined_height: null }), "About 70 minutes left");
  assert.equal(left({ mined_height: null, fast: true }), "About 70 minutes left, or less");
  assert.equal(left({ mined_height: 100 }), "About 60 minutes left");
  assert.equal(left(swept(5)), "About 10 minutes left");
  assert.equal(left(swept(6)), "Any moment now");
  assert.equal(left({ mined_height: 96 }), "Taking longer than usual");
  assert.equal(left({ refundable: true }), null);
  const asked = (requested_height: number) =>
    timeLeft(withdrawalCrossing({ ...WITHDRAWAL, requested_height }, CLOCK), 600_000);
  assert.deepEqual([asked(100), asked(96)], ["About 10 minutes left", "Taking longer than usual"]);
});

test("an arrival or a timeout is news once, and not when the wallet is opened", () => {
  const at = (state: Withdrawal["state"]) => [withdrawalCrossing({ ...WITHDRAWAL, state }, CLOCK)];
  assert.match(news(at("batched"), at("mined"))[0]!.text, /has arrived/);
  assert.match(news(at("batched"), at("reclaimable"))[0]!.text, /take it back/);
  assert.deepEqual([news(at("mined"), at("paid")), news([], at("paid"))], [[], []]);
});

test("a payout in the mempool is shown", () => {
  assert.equal(withdrawalCrossing(WITHDRAWAL, CLOCK, "x").status, "Sent, waiting for a block");
});

test("amounts are exact, and waits are in blocks and in time", () => {
  assert.equal(amount(2_099_999_999_999_999), "20,999,999.99999999");
  assert.match(wait(12, 600_000), /^12 blocks \(about\s2\shours\)$/);
  assert.equal(wait(1, null), "1 block");
});

test("the chart's scale holds its values, even if they never change", () => {
  for (const [least, most] of [
    [0, 0],
    [24e10, 24e10],
    [231e9, 2402e8],
    [1, 2e14],
  ] as const) {
    const levels = ticks(least, most);
    assert(levels.length >= 2 && levels.length <= 7, `${levels}`);
    assert(Math.min(...levels) <= least && Math.max(...levels) > most, `${levels}`);
  }
});

test("a payment stops waiting for its mint once Quay is past it, even with no row", () => {
  const spender = { txid: "s", is_refund: false, confirmations: 30 };
  assert.ok(isMinted({ ...PAYMENT, spender }, 0, 6));
  assert.ok(!isMinted({ ...PAYMENT, spender }, 25, 6), "Quay is behind");
  assert.ok(!isMinted({ ...PAYMENT, spender: { ...spender, is_refund: true } }, 0, 6));
  assert.ok(!isMinted(PAYMENT, 0, 6));
});

test("a deposit whose fee is too low is given no wait", () => {
  const stuck = { ...PAYMENT, mined_height: null, is_fee_too_low: true };
  const [crossing] = depositCrossings([], [stuck], CLOCK);
  assert.deepEqual(
    [crossing!.status, timeLeft(crossing!, 2_000)],
    ["Fee too low", "Waiting for fees to fall"],
  );
});

test("after a deep reorg nothing counts down but a refund", () => {
  const withdrawal = stopped(
    withdrawalCrossing({ ...WITHDRAWAL, requested_height: 100 }, CLOCK),
    "halted",
  );
  assert.deepEqual(
    [timeLeft(withdrawal, 600_000), withdrawal.exit],
    ["Stopped by a deep reorg", null],
  );
  const deposit = stopped(depositCrossings([ROW], [], CLOCK)[0]!, "halted");
  assert.match(deposit.steps[deposit.done]!.detail!, /has stopped/);
  assert.deepEqual(deposit.exit, { open: false, inBlocks: 7 });
});

test("a withdrawal's fee is what the balance lost", () => {
  const fee = (row: Partial<Withdrawal>) =>
    new Map(withdrawalCrossing({ ...WITHDRAWAL, fee: 900, ...row }, CLOCK).facts).get("Fee");
  assert.equal(fee({ state: "paid" }), "0.00001 coins");
  assert.equal(fee({ state: "paid", parts_after: 1 }), "0.000009 coins");
  assert.equal(fee({ state: "reclaimed" }), "0.000001 coins");
});

test("a time names its zone, and no error is shown in the browser's own words", (context) => {
  assert.match(date(0), /\d\d:\d\d:\d\d \S+$/);
  context.mock.method(console, "error", () => {});
  for (const error of [new TypeError("Failed to fetch"), new SyntaxError("Unexpected token")])
    assert.match(explain(error), /^An answer didn't come/);
  assert.throws(() => parseCoins("99999999"), /99999999 is more coins than there are/);
});

test("a held deposit says why it waits, and a stolen one is never shown as refunded", () => {
  const shown = (row: Partial<Deposit>) => depositCrossings([{ ...ROW, ...row }], [], CLOCK)[0]!;
  const held = shown({ state: "held", fee_cap_percent: 10, txid: null });
  assert.equal(timeLeft(held, 600_000), "Waiting for fees to fall");
  assert.match(held.steps[1]!.detail!, /over 10%/);
  const taken = (["diverted", "lost"] as const).map((state) => shown({ state, txid: "t" }).status);
  assert.deepEqual(taken, ["Being taken", "Lost"]);
});
