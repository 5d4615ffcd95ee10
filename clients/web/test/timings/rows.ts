// Paying 5,000 rows, half of them withdrawals, until Quay has accepted the last.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { formatCoins } from "@ferrybridge/client";
import { childrenCpuMs, stopwatch } from "./stopwatch.ts";
import type { Subject } from "./subject.ts";

const [ROWS, ROWS_A_CALL, UNITS] = [5_000, 1_000, 500_000];
export const UNITS_FOR_ROWS = 4 * ROWS * UNITS;

export async function payRows(subject: Subject): Promise<void> {
  const time = stopwatch("command line", subject.size.name, { cpuMs: childrenCpuMs });
  const payees = Array.from({ length: ROWS }, (_, nth) =>
    nth % 2 ? subject.shopAddress : subject.shop,
  );

  const lines = payees.map((to, nth) => `row-${nth},${to},${formatCoins(UNITS + nth)}`);
  writeFileSync(subject.file("mixed.csv"), ["id,address,coins", ...lines].join("\n"));
  await time("pay-batch, 5,000 mixed rows", () =>
    subject.devnet.wallet("subject", ["pay-batch", subject.file("mixed.csv")]),
  );

  const orders = payees.map((to, nth) => ({ key: `call-${nth}`, order: { to, amount: UNITS } }));
  await time("serve, 5,000 mixed rows, with its start and stop", async () => {
    const { url, stop } = await subject.devnet.walletService("subject", subject.file("token"));
    const authorization = `Bearer ${readFileSync(subject.file("token"), "utf8").trim()}`;
    const headers = { authorization, "content-type": "application/json" };
    while (orders.length > 0) {
      const body = JSON.stringify({ payouts: orders.splice(0, ROWS_A_CALL) });
      const answer = await fetch(`${url}/v1/payout-batches?wait_s=30`, {
        method: "POST",
        headers,
        body,
      });
      const { payouts }: { payouts: { state: string }[] } = await answer.json();
      assert.equal(
        payouts.filter((it) => ["paid", "accepted"].includes(it.state)).length,
        ROWS_A_CALL,
      );
    }
    await stop();
  });
}
