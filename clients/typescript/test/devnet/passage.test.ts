// Wallets that each release stored open on that release's bridge, once it is converted. It uses no devnet.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import {
  mkdtempSync,
  readdirSync,
  readFileSync,
  renameSync,
  rmSync,
  statSync,
  writeFileSync,
} from "node:fs";
import { createServer } from "node:http2";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterEach, beforeEach, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Bridge, ExpiredError, Keys } from "../../src/index.ts";
import { until } from "../devnet.ts";

const STORED = fileURLToPath(new URL("../../../../../stored", import.meta.url));
const ROLES = { s0: "sequencer", s1: "sequencer", s2: "sequencer", o0: "operator", relay: "relay" };
const run = promisify(execFile);
let town = "";
const json = (path: string) => JSON.parse(readFileSync(join(town, path), "utf8"));
const nodes: ChildProcess[] = [];

beforeEach(() => {
  town = mkdtempSync(join(tmpdir(), "passage-"));
});

afterEach(async () => {
  await Promise.all(nodes.splice(0).map((it) => it.kill("SIGKILL") && once(it, "exit")));
  rmSync(town, { recursive: true });
});

function as(party: string) {
  return { cwd: join(town, party), env: { ...process.env, FERRY_PASSPHRASE_FILE: "passphrase" } };
}

/** Moves the bridge to a loopback address that is this process's alone, and to ports that no client takes. */
function move(): void {
  const host = `127.${128 + (process.pid >> 16)}.${(process.pid >> 8) & 255}.${process.pid & 255}`;
  const addresses: string[] = Object.values(json("answers.json").addresses);
  for (const file of readdirSync(town, { recursive: true, encoding: "utf8" })) {
    if (!/(\.toml|network\.json|answers\.json)$/.test(file)) continue;
    const text = addresses.reduce(
      (text, old, nth) => text.replaceAll(old, `${host}:${11_000 + nth}`),
      readFileSync(join(town, file), "utf8"),
    );
    writeFileSync(join(town, file), text);
  }
}

/** Unpacking makes copies, and a copy doesn't vote unaided. An original's mark is named after its own inode. */
function markOriginals(): void {
  for (const file of readdirSync(town, { recursive: true, encoding: "utf8" })) {
    if (!file.includes("/engine.v1/original/")) continue;
    const mark = join(town, file);
    const { ino, birthtimeNs } = statSync(mark, { bigint: true });
    renameSync(mark, mark.replace(/(?<=original\/)\d+-\d+/, `${ino}-${birthtimeNs}`));
  }
}

function replayTheHalt(party: string) {
  const [host, port] = json("answers.json").addresses[party].split(":");
  return createServer(({ url }, response) => {
    const call = /^\/v1\/binary\/(newest|handovers|snapshot)$/.exec(url)?.[1];
    response.writeHead(call ? 200 : 404).end(call ? readFileSync(join(town, "halted", call)) : "");
  }).listen(Number(port), host);
}

async function convertAndStart(release: string): Promise<void> {
  // The later releases' nodes saved the final state themselves.
  const halted = release === "bb0feab3" ? ["s0", "s1"].map(replayTheHalt) : [];
  await Promise.all(halted.map((it) => once(it.unref(), "listening")));
  for (const [party, role] of Object.entries(ROLES)) {
    await run("ferry", ["upgrade", "--config", `${role}.toml`], as(party));
  }
  await Promise.all(halted.map((it) => once(it.close(), "close")));
  for (const [party, role] of Object.entries({ keelchain: "keelchain", ...ROLES })) {
    const flags = role === "keelchain" ? ["--spacing", "on_demand"] : [];
    const options = { ...as(party), stdio: "ignore" as const };
    nodes.push(spawn("ferry", [role, "--config", `${role}.toml`, ...flags], options));
  }
}

for (const release of ["bb0feab3", "b1c5baa3", "2212981f"]) {
  test(`wallets that ${release} stored keep their coins and history, and settle their unfinished payments`, () =>
    useStoredWallets(release));
}

async function useStoredWallets(release: string): Promise<void> {
  await run("tar", ["-xf", join(STORED, `${release}.tar.xz`), "-C", town]);
  move();
  markOriginals();
  await convertAndStart(release);
  const { accounts, addresses, answers } = json("answers.json");
  for (const party of Object.keys(ROLES)) {
    const head = () => fetch(`http://${addresses[party]}/v1/accounts/${accounts.bob}`);
    await until(party, async () => (await head().catch(() => undefined))?.ok);
  }

  const items = new Map<string, string>(Object.entries(json("carol/storage.json")));
  const storage = {
    getItem: (key: string) => items.get(key) ?? null,
    setItem: (key: string, value: string) => void items.set(key, value),
  };
  const bridge = new Bridge(json("carol/network.json"), { storage });
  const { mnemonics, deposit_address } = json("carol/keys.json");
  const open = (words: string) => bridge.wallet(Keys.fromMnemonic(words));
  const [carol, dave] = [open(mnemonics[0]), open(mnemonics[1])];

  const [carols, [landed]] = [await carol.resume(), await dave.resume()];
  const neverLanded = carols.pop();
  // 2212981f's client ended before it had noted that Carol's withdrawal had landed.
  assert.deepEqual(
    carols.map((outcome) => outcome instanceof Error),
    release === "2212981f" ? [false] : [],
  );
  assert.ok(neverLanded instanceof ExpiredError, String(neverLanded));
  assert.ok(landed && !(landed instanceof Error), String(landed));
  for (const wallet of [carol, dave]) {
    assert.equal(await wallet.balance(), answers[`/v1/accounts/${wallet.account}`].balance);
    assert.deepEqual(wallet.pending, []);
  }
  assert.equal(await carol.depositAddress(), deposit_address);
  // Both are in the archive, and are checked against its peaks.
  const crossings = [...(await carol.deposits()).items, ...(await carol.withdrawals()).items];
  assert.deepEqual(
    crossings.map((it) => it.state),
    ["minted", "paid"],
  );

  const memos = [];
  for await (const payment of bridge.history.payments(accounts.bob)) memos.push(payment.memo);
  const transfers: { to: string; memo: string }[] =
    answers["/v1/history/items?kind=transfer&limit=100"].items;
  const listed = transfers.filter(({ to }) => to === accounts.bob).map(({ memo }) => memo);
  assert.ok(listed.includes("landed, unheard"));
  assert.deepEqual(memos, listed.reverse());

  if (release === "2212981f") {
    const balance = await carol.balance();
    await carol.send(accounts.dave, 20_000_000, "", { key: "capital-of-dave" });
    assert.equal(await carol.balance(), balance);
    // Keelchain lost this payment with its mempool.
    const dropped = await carol.dropped();
    assert.deepEqual(
      dropped.map(({ txid }) => `${txid}:0`),
      [json("carol/unmined.json").outpoint],
    );
    await carol.sendAgain(dropped[0]!);
    assert.deepEqual(await carol.dropped(), []);
  }
  await carol.send(accounts.bob, 2_000_000, "made again");
}
