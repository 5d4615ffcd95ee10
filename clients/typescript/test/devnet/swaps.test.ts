// Swaps with the command line's maker, on a devnet of this file's own, whose blocks it mines itself.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test } from "node:test";
import {
  Bridge,
  Keelchain,
  Keys,
  newMnemonic,
  parseCoins,
  type SwapState,
  swapTermsIn,
  type Wallet,
} from "../../src/index.ts";
import { until } from "../devnet.ts";

const folder = mkdtempSync(join(tmpdir(), "ferry-swaps-"));
const children: ChildProcess[] = [];
const stop = async (child: ChildProcess) => child.kill("SIGINT") && (await once(child, "exit"));
after(async () => {
  for (const child of children.reverse()) await stop(child);
  rmSync(folder, { recursive: true });
});

/** Starts `ferry`, and returns the first line that it prints. */
async function start(...words: string[]): Promise<string> {
  const child = spawn("ferry", words, { stdio: ["pipe", "pipe", "inherit"] });
  children.push(child);
  for await (const line of createInterface(child.stdout)) return line;
  throw new Error(`ferry ${words[0]} ended before it was ready`);
}

const devnet = join(folder, "devnet");
await start(
  "devnet",
  "--dir",
  devnet,
  "--web=127.0.0.1:0",
  "--block-ms=500",
  "--exec",
  "echo; cat",
);
const read = (name: string) => readFileSync(join(devnet, name), "utf8");
const published = JSON.parse(read("network.json"));
const controls = new Keelchain(/^control = "(.*)"/m.exec(read("keelchain-0/config.toml"))![1]!);
const mine = (blocks: number) => controls.call("mine", [blocks]);
const walletIn = (file: string) => [
  ...["wallet", "--json", "--yes", "--network", join(devnet, "network.json"), "--wallet", file],
];
const ferry = (file: string, words: string[], input = "") =>
  JSON.parse(execFileSync("ferry", [...walletIn(file), ...words], { encoding: "utf8", input }));

/** A wallet that has only these words, and no storage from before. */
const copyOf = (words: string) => new Bridge(published).wallet(Keys.fromMnemonic(words));
const { keelchain, locks } = new Bridge(published);

const [FUNDS, amount] = [parseCoins("0.1"), parseCoins("0.04")];
const [makersFile, users] = [
  join(devnet, "alice.json"),
  Array.from({ length: 5 }, () => newMnemonic()),
];
ferry(makersFile, ["deposit", "2"]);
await controls.call("setpace", ["on_demand", 0]);
const alice = copyOf(JSON.parse(read("alice.json")).mnemonic);
for (const words of users) {
  await alice.send(copyOf(words).account, FUNDS);
  await alice.pay(copyOf(words).keys.address, FUNDS);
  await mine(1);
}

const making = await start(...walletIn(makersFile), "swap", "make", "--listen", "127.0.0.1:0");
const maker: string = JSON.parse(making).url;

/** Takes rounds until the wallet's only swap is in this state, and has no trouble. */
function reach(wallet: Wallet, state: SwapState) {
  return until(state, async () => {
    const [swap] = await wallet.swaps.round();
    return swap?.state === state && swap.trouble === null;
  });
}

async function restored(words: string): Promise<Wallet> {
  const wallet = copyOf(words);
  await until("a whole search", async () => (await wallet.swaps.find()).length === 0);
  return wallet;
}

async function spenderOf(outpoint: string): Promise<string> {
  const look = async () => (await keelchain.spenders([outpoint]))[0]?.txid;
  return until(`a spend of ${outpoint}`, look);
}

async function fundingOf(lock: string): Promise<string> {
  return spenderOf(swapTermsIn((await locks.get(lock))!.memo)!.coin);
}

/** Checks that the wallet has gained `moved` on Keelchain and lost it on Quay, give or take fees. */
async function assertMoved(words: string, moved: number): Promise<void> {
  const bridge = new Bridge(published);
  await bridge.quay.refresh();
  const wallet = bridge.wallet(Keys.fromMnemonic(words));
  const fees = [
    FUNDS - moved - (await wallet.balance()),
    FUNDS + moved - (await wallet.keelchainBalance()),
  ];
  assert(
    fees.every((fee) => fee >= 0 && fee < amount / 20),
    `${fees}`,
  );
}

test("a swap out ends once, through a lost storage, a dropped claim, tenfold fees and a reorg", async () => {
  const words = users[0]!;
  const order = { direction: "out", maker, amount } as const;
  let wallet = copyOf(words);
  await assert.rejects(wallet.swaps.begin({ ...order, feeMax: 1 }), /the maker asks/);
  await assert.rejects(wallet.swaps.quote({ ...order, amount: 5e8 }), /the most that it swaps/);
  const lock = await wallet.swaps.begin(order);
  const output = `${await fundingOf(lock)}:0`;
  await mine(3);
  await reach(wallet, "funded");
  assert.deepEqual(await keelchain.spenders([output]), [undefined]);
  await mine(1);
  await reach(wallet, "claiming");
  await controls.call("clearmempool");
  await mine(30);
  wallet = await restored(words);
  await reach(wallet, "claiming");
  await controls.call("setstrangers", [1.2, 10]);
  await reach(wallet, "claiming");
  await mine(3);
  const claim = await spenderOf(output);
  assert.equal(await keelchain.confirmations(claim), 3, "it has raised its fee");
  await controls.call("reorg", [{ depth: 3, conflicts: [], drop: [claim], remine: true }]);
  await reach(wallet, "claiming");
  await mine(4);
  await controls.call("setstrangers", [0, 1]);
  const told = [];
  for await (const swap of wallet.swaps.finish()) told.push([swap.lock, swap.state]);
  assert.deepEqual(told.at(-1), [lock, "swapped"]);
  await assertMoved(words, amount);
});

test("the command line finishes a swap out from the words", async () => {
  const [words, file] = [users[1]!, join(folder, "restored.json")];
  const lock = await copyOf(words).swaps.begin({
    direction: "out",
    maker,
    amount,
    confirmations: 1,
  });
  await fundingOf(lock);
  await mine(1);
  ferry(file, ["restore", "--no-passphrase"], words);
  await until(
    "the claim",
    async () => ferry(file, ["--no-wait", "swap", "finish"]).swaps[0]?.state === "claiming",
  );
  await mine(1);
  await assertMoved(words, amount);
});

test("a swap in is unlocked by a copy that has only the words", async () => {
  const words = users[2]!;
  const wallet = copyOf(words);
  const lock = await wallet.swaps.begin({ direction: "in", maker, amount });
  await reach(wallet, "locked");
  const funding = await fundingOf(lock);
  await mine(4);
  await spenderOf(`${funding}:0`);
  // A maker unlocks only once its claim is deep, and no block comes.
  await reach(await restored(words), "swapped");
  await assertMoved(words, -amount);
});

test("a funding joins other coins only to one that no reorg can undo", async () => {
  const wallet = copyOf(newMnemonic());
  const gift = { address: wallet.keys.address, units: 0.75 * amount };
  await controls.call("faucet", [[gift, gift], true]);
  const order = { direction: "in", maker, amount } as const;
  await assert.rejects(wallet.swaps.begin(order), /wait until one is buried/);
  await mine(5);
  const lock = await wallet.swaps.begin(order);
  await reach(wallet, "locked");
  assert.equal((await keelchain.transaction(await fundingOf(lock))).inputs.length, 2);
});

test("if the maker stops, a copy takes a funding back, and cancels one that was dropped", async () => {
  const begin = async (words: string) => {
    const wallet = copyOf(words);
    const lock = await wallet.swaps.begin({ direction: "in", maker, amount });
    await reach(wallet, "locked");
    return lock;
  };
  const [refunded, dropped] = [users[3]!, users[4]!];
  await begin(refunded);
  await mine(1);
  const funding = await fundingOf(await begin(dropped));
  const { hex: kept } = await keelchain.call<{ hex: string }>("getrawtransaction", [funding, 1]);
  await stop(children.pop()!);
  await controls.call("clearmempool");
  const wallets = [await restored(refunded), await restored(dropped)];
  await reach(wallets[1]!, "unwinding");
  await mine(147);
  await reach(wallets[1]!, "cancelled");
  await assert.rejects(keelchain.send(kept));
  await reach(wallets[0]!, "unwinding");
  await mine(6);
  await reach(wallets[0]!, "refunded");
  for (const words of [refunded, dropped]) await assertMoved(words, 0);
});
