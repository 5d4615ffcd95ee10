import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { parseCoins } from "../../src/index.ts";
import { bridge, depositor, published, stranger, until } from "../devnet.ts";
import { forward, serve } from "../liar.ts";

const EXAMPLE = fileURLToPath(new URL("../../examples/pay-csv.js", import.meta.url));
const CRASH = new URL("../crash.js", import.meta.url).href;
const AMOUNT = parseCoins("0.001");

const folder = mkdtempSync(`${tmpdir()}/pay-csv`);
after(() => rmSync(folder, { recursive: true }));
const { wallet, mnemonic } = await depositor(parseCoins("1"));
writeFileSync(`${folder}/wallet.json`, JSON.stringify({ mnemonic }));

/** A file of rows, each to an address of its own. */
class Payouts {
  readonly payees;
  readonly path;

  constructor(rows: number) {
    this.payees = Array.from({ length: rows }, stranger);
    this.path = `${folder}/${this.payees[0]!.accountKey}.csv`;
    this.write("0.001");
  }

  write(coins: string): void {
    const rows = this.payees.map(({ address, accountKey }) => `${accountKey},${address},${coins}`);
    writeFileSync(this.path, ["id,address,coins", ...rows].join("\n"));
  }

  async run({ crashAt = -1, maxFee = "0.001", urls = published.quay_urls } = {}) {
    const network = `${folder}/${crypto.randomUUID()}.json`;
    writeFileSync(network, JSON.stringify({ ...published, quay_urls: urls }));
    const env = {
      FERRY_NETWORK: network,
      FERRY_WALLET: `${folder}/wallet.json`,
      CRASH_AT: `${crashAt}`,
    };
    const words = ["--import", CRASH, EXAMPLE, this.path, "--max-fee", maxFee];
    const child = spawn(process.execPath, words, { env, stdio: ["ignore", "ignore", "pipe"] });
    const [errors, [status, signal]] = await Promise.all([text(child.stderr), once(child, "exit")]);
    return { status, signal, errors };
  }

  async succeeds(options = {}): Promise<void> {
    assert.deepEqual(await this.run(options), { status: 0, signal: null, errors: "" });
  }

  /** How many withdrawals Quay has to each address. */
  async counts(): Promise<number[]> {
    await bridge.quay.refresh();
    const addresses: string[] = [];
    let cursor = null;
    do {
      const page = await wallet.withdrawals({ cursor, limit: 100 });
      addresses.push(...page.items.map((item) => item.address));
      cursor = page.next_cursor as string | null;
    } while (cursor);
    return this.payees.map(({ address }) => addresses.filter((it) => it === address).length);
  }
}

test("killed at any step and run again, it pays each row once", async (context) => {
  const files: Payouts[] = [];
  for (let wasKilled = true; wasKilled;) {
    const file = new Payouts(2);
    wasKilled = (await file.run({ crashAt: files.push(file) - 1 })).signal === "SIGKILL";
    await file.succeeds();
    assert.deepEqual(await file.counts(), [1, 1], `after a crash at step ${files.length - 1}`);
  }
  context.diagnostic(`killed at ${files.length - 1} steps`);
  assert.ok(files.length > 20);
  for (const payee of files.flatMap((file) => file.payees)) {
    assert.equal(await until("a payout", () => bridge.wallet(payee).keelchainBalance()), AMOUNT);
  }
});

test("killed again and again, and then run four times at once, it pays each row once", async () => {
  const file = new Payouts(6);
  for (const crashAt of [5, 1, 2, 0, 6])
    assert.equal((await file.run({ crashAt })).signal, "SIGKILL");
  await Promise.all([1, 2, 3, 4].map(() => file.succeeds()));
  assert.deepEqual(await file.counts(), [1, 1, 1, 1, 1, 1]);
});

test("without its journal it does pay twice, so these counts can tell", async () => {
  const file = new Payouts(1);
  await file.succeeds();
  rmSync(`${folder}/wallet.json.payouts`, { recursive: true });
  await file.succeeds();
  assert.deepEqual(await file.counts(), [2]);
});

test("a cap can be raised, but a row can't be changed", async () => {
  const file = new Payouts(1);
  assert.match((await file.run({ maxFee: "0.00000001" })).errors, /over its cap/);
  await file.succeeds();
  file.write("0.002");
  assert.match((await file.run()).errors, /has changed/);
  assert.deepEqual(await file.counts(), [1]);
});

test("a row whose request has expired unexecuted is signed anew, and paid once", async () => {
  const file = new Payouts(1);
  assert.match((await file.run({ maxFee: "0.00000001" })).errors, /over its cap/);
  const journal = `${folder}/wallet.json.payouts`;
  const names = readdirSync(journal, { recursive: true, encoding: "utf8" });
  const path = `${journal}/${names.find((it) => it.includes(file.payees[0]!.accountKey))}`;
  // As if it had been signed under today's cap, before requests had an expiry.
  const attempt = JSON.parse(readFileSync(path, "utf8"));
  delete attempt.request.expiry_s;
  writeFileSync(path, JSON.stringify({ ...attempt, feeMax: parseCoins("0.001") }));
  for (const _ of [1, 2]) await file.succeeds();
  assert.deepEqual(await file.counts(), [1]);
});

test("a bad address is reported with its row", async () => {
  const file = new Payouts(1);
  writeFileSync(file.path, "id,address,coins\nrent,bcrt1typo,1\n");
  assert.match((await file.run()).errors, /^rent: /);
});

test("a node that passes a request on and then denies it can't get a row paid twice", async (context) => {
  const honest = published.quay_urls[0]!;
  const denier = await serve(context, async (call) => {
    const answer = await forward(honest, call);
    if (!call.url.pathname.startsWith("/v1/requests")) return answer;
    return call.body ? { status: 422, json: { message: "no" } } : { status: 404, json: {} };
  });
  const file = new Payouts(1);
  for (const maxFee of ["0.001", "0.002"]) {
    assert.match(
      (await file.run({ urls: [denier], maxFee })).errors,
      /may or may not have been paid/,
    );
  }
  await file.succeeds({ maxFee: "0.003" });
  assert.deepEqual(await file.counts(), [1]);
});
