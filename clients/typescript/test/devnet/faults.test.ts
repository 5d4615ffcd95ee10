// The same keys are paid again and again, by programs that a seed kills, pauses, gives a wrong clock,
// and starts on old copies of their storage. `PAY_ONCE_SEED` and `PAY_ONCE_STEPS` choose another run.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { cpSync, mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Bridge, parseCoins, scriptOf } from "../../src/index.ts";
import { bridge, depositor, published, stranger, strangersAccount, until } from "../devnet.ts";
import type { Order } from "../pay-once.ts";

const PROGRAM = fileURLToPath(new URL("../pay-once.js", import.meta.url));
const { PAY_ONCE_SEED = "0", PAY_ONCE_STEPS = "18" } = process.env;
const [KEYS, UNITS] = [6, 20_000];

const { wallet, mnemonic } = await depositor(parseCoins("0.1"));
const home = mkdtempSync(`${tmpdir()}/ferry-pay-once-`);
after(() => rmSync(home, { recursive: true }));

let throws = 0;
const dice = (sides: number) =>
  createHash("sha256").update(`${PAY_ONCE_SEED} ${throws++}`).digest().readUInt32LE() % sides;
const hasCoins = () => until("the change", () => wallet.keelchainBalance());

test("each key is paid once, through kills, pauses, old storages and wrong clocks", async () => {
  const orders = Array.from({ length: KEYS }, (_, nth) => {
    const kind = (["send", "withdraw", "pay"] as const)[nth % 3]!;
    const payee = kind === "send" ? strangersAccount() : stranger().address;
    return { kind, payee, amount: UNITS, key: `k${nth}` };
  });
  let copies = 1;
  mkdirSync(`${home}/0`);
  const onAnyCopy = (nth: number): Order => {
    const [old, folder] = [`${home}/${dice(copies)}`, `${home}/${copies++}`];
    cpSync(old, folder, { recursive: true });
    const clockLeadMs = [0, 3_600_000, -3_600_000][dice(3)]!;
    return { ...orders[nth]!, published, mnemonic, folder, clockLeadMs };
  };
  const start = async (order: Order) => {
    await hasCoins();
    const child = spawn(process.execPath, [PROGRAM, JSON.stringify(order)], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const ended = once(child, "exit");
    await Promise.race([once(child.stdout, "data"), ended]);
    return { child, ended };
  };
  for (let step = 0; step < Number(PAY_ONCE_STEPS); step++) {
    const { child, ended } = await start(onAnyCopy(dice(KEYS)));
    await sleep(dice(400));
    child.kill("SIGKILL");
    await ended;
  }
  // One is paused while its twin pays, and then goes on.
  for (let nth = 0; nth < KEYS; nth++) {
    const [paused, twin] = [await start(onAnyCopy(nth)), onAnyCopy(nth)];
    await sleep(dice(150));
    paused.child.kill("SIGSTOP");
    try {
      await until(
        "the same call to succeed",
        async () => (await (await start(twin)).ended)[0] === 0,
      );
    } finally {
      paused.child.kill("SIGCONT");
    }
    await paused.ended;
  }

  await hasCoins();
  await bridge.quay.refresh();
  const { items } = await until("a whole list", async () => {
    const page = await wallet.withdrawals();
    return page.has_archive && page.items.length >= KEYS / 3 ? page : null;
  });
  for (const { kind, payee, key } of orders) {
    const times = {
      send: async () => (await bridge.balance(payee)) / UNITS,
      withdraw: async () => items.filter((it) => it.address === payee).length,
      pay: async () => (await bridge.keelchain.scan([scriptOf(payee)])).unspents.length,
    };
    assert.equal(await times[kind](), 1, `${kind} under ${key}`);
  }
});

test("the command line and this client know each other's keys on Keelchain", async () => {
  const ferry = (...words: string[]) => {
    const all = ["wallet", "--wallet", `${home}/wallet`, "--json", "--yes", "--no-wait", ...words];
    const input = words[0] === "restore" ? mnemonic : undefined;
    return JSON.parse(execFileSync("ferry", all, { input, encoding: "utf8" }));
  };
  const [anew, shop] = [
    new Bridge(published, { timeoutMs: 60_000 }).wallet(wallet.keys),
    stranger().address,
  ];
  await hasCoins();
  const outpoint = await anew.deposit(parseCoins("0.01"), { key: "007" });
  ferry("restore", "--no-passphrase");
  assert.equal(ferry("deposit", "0.01", "--id", "7").deposit, outpoint);
  await hasCoins();
  const { txid } = ferry("pay", "0.01", shop, "--id", "rent");
  assert.equal(await anew.pay(shop, parseCoins("0.01"), { key: "rent" }), `${txid}:0`);
});
