// What the example prints, on a Quay that accepts each request at once.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { formatCoins, Keys, newMnemonic, Quay } from "../../src/index.ts";
import { Reader } from "../../src/reader.ts";
import { vectors } from "../vectors.ts";

test("a row is called paid only once each of its parts is", async (context) => {
  const folder = mkdtempSync(`${tmpdir()}/pay-csv`);
  context.after(() => rmSync(folder, { recursive: true }));
  const write = (name: string, text: string) => (
    writeFileSync(`${folder}/${name}`, text),
    `${folder}/${name}`
  );
  const [mnemonic, { batch_max }] = [newMnemonic(), vectors.parameters.settings];
  const { address } = Keys.fromMnemonic(mnemonic);
  const rows = Object.entries({
    small: batch_max,
    whole: 2 * batch_max,
    cut: 2 * batch_max + 1,
  }).map(([id, amount]) => `${id},${address},${formatCoins(amount)}`);
  const network = { ...vectors.parameters, quay_urls: [], keelchain_url: "" };
  process.env.FERRY_NETWORK = write("network.json", JSON.stringify(network));
  process.env.FERRY_WALLET = write("wallet.json", JSON.stringify({ mnemonic }));
  const csv = write("rows.csv", ["id,address,coins", ...rows].join("\n"));
  process.argv.splice(2, Infinity, csv, "--max-fee", "0.1");

  const firsts = [0, 1, 3];
  context.mock.method(Quay.prototype, "refresh", async () => {});
  context.mock.method(Quay.prototype, "submit", async () => ({ number: firsts.shift() }));
  context.mock.method(Reader.prototype, "withdrawal", async (id: number) => ({
    state: id < 4 ? "paid" : "reclaimable",
  }));
  const printed = context.mock.method(console, "log", () => {});
  await import("../../examples/pay-csv.js");
  assert.deepEqual(
    printed.mock.calls.flatMap((call) => call.arguments),
    [
      "small: withdrawal 0, paid",
      "whole: withdrawals 1 to 2, paid",
      "cut: withdrawals 3 to 5, partly paid (3), partly reclaimable (4 5)",
    ],
  );
});
