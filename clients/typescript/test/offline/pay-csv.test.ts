// What the example prints, on a Quay that accepts each request at once.

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, readdirSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { formatCoins, Keys, newMnemonic, Quay } from "../../src/index.ts";
import { Reader } from "../../src/reader.ts";
import { vectors } from "../vectors.ts";

const [mnemonic, { batch_max }] = [newMnemonic(), vectors.parameters.settings];
const { address } = Keys.fromMnemonic(mnemonic);
let runs = 0;

/** `run` saves a file and pays it. Quay gives out these withdrawals, of which 0 to 3 are paid. */
function office(context: TestContext, firsts = [0, 1, 2, 3]) {
  const folder = mkdtempSync(`${tmpdir()}/pay-csv`);
  context.after(() => rmSync(folder, { recursive: true }));
  const write = (name: string, text: string) => (
    writeFileSync(`${folder}/${name}`, text),
    `${folder}/${name}`
  );
  const network = { ...vectors.parameters, quay_urls: [], keelchain_url: "" };
  process.env.FERRY_NETWORK = write("network.json", JSON.stringify(network));
  process.env.FERRY_WALLET = write("wallet.json", JSON.stringify({ mnemonic }));

  context.mock.method(Quay.prototype, "refresh", async () => {});
  const submit = context.mock.method(Quay.prototype, "submit", async () => ({
    number: firsts.shift(),
  }));
  context.mock.method(Reader.prototype, "withdrawal", async (id: number) => ({
    state: id < 4 ? "paid" : "reclaimable",
  }));
  const run = async (name: string, text: string) => {
    const printed: string[] = [];
    const mocks = (["log", "error"] as const).map((it) =>
      context.mock.method(console, it, (line: string) => printed.push(line)),
    );
    process.argv.splice(2, Infinity, write(name, text), "--max-fee", "0.1");
    await import(`../../examples/pay-csv.js?run=${runs++}`);
    mocks.forEach((it) => it.mock.restore());
    const status = process.exitCode ?? 0;
    process.exitCode = 0;
    return { status, printed, sent: submit.mock.callCount() };
  };
  return { folder, run };
}

const csv = (...ids: string[]) =>
  ["id,address,coins", ...ids.map((id) => `${id},${address},0.01`)].join("\n");

test("a row is called paid only once each of its parts is", async (context) => {
  const rows = Object.entries({
    small: batch_max,
    whole: 2 * batch_max,
    cut: 2 * batch_max + 1,
  }).map(([id, amount]) => `${id},${address},${formatCoins(amount)}`);
  const { run } = office(context, [0, 1, 3]);
  assert.deepEqual((await run("rows.csv", [csv(), ...rows].join("\n"))).printed, [
    "small: withdrawal 0, paid",
    "whole: withdrawals 1 to 2, paid",
    "cut: withdrawals 3 to 5, partly paid (3), partly reclaimable (4 5)",
  ]);
});

test("a file that is renamed, or that loses its leading zeros, pays nothing again", async (context) => {
  const { run } = office(context);
  await run("payouts.csv", csv("00101", "00102"));
  assert.equal((await run("payouts (1).csv", csv("00101", "00102"))).sent, 2);
  assert.deepEqual(await run("payouts.csv", csv("101", "102")), {
    status: 0,
    printed: [
      "2 of these ids were seen before, and none is paid twice.",
      "101: withdrawal 0, paid",
      "102: withdrawal 1, paid",
    ],
    sent: 2,
  });
});

test("the journal that the first release kept beside a file still counts", async (context) => {
  const { folder, run } = office(context);
  await run("payouts.csv", csv("00101"));
  const journal = `${folder}/wallet.json.payouts/${readdirSync(`${folder}/wallet.json.payouts`)}`;
  mkdirSync(`${folder}/payouts.csv.journal`);
  for (const name of readdirSync(journal))
    renameSync(`${journal}/${name}`, `${folder}/payouts.csv.journal/00${name}`);
  assert.equal((await run("payouts.csv", csv("00101"))).sent, 1);
  assert.equal((await run("other.csv", csv("101"))).sent, 1);
});

test("a file that could be misread pays nothing, and its fault is named", async (context) => {
  const { run } = office(context);
  for (const [text, fault] of [
    [`id,address,coins,coins\na,${address},0.01,0.5`, /2 columns named coins/],
    [csv("a").replaceAll(",", ";"), /with commas between/],
    ["", /no rows/],
    [csv(), /no rows/],
    [csv("7", "007"), /^007: an earlier row/],
    [csv("1234567890123450"), /rounded/],
    [csv("02-Jan"), /small letters/],
  ] as const) {
    const { status, printed, sent } = await run("bad.csv", text);
    assert.deepEqual([status, sent], [1, 0], text);
    assert.match(printed.join(), fault);
  }
});

test("a header in capitals, mixed line ends and empty rows change nothing", async (context) => {
  const text = `\ufeffID,Address,COINS\r\na,${address},0.01\n,,\r\nb,${address},0.01\r\n,,\n`;
  const { status, sent } = await office(context).run("saved.csv", text);
  assert.deepEqual([status, sent], [0, 2]);
});
