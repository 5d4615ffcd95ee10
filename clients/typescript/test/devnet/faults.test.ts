// The same keys are paid again and again, by programs that a seed kills, pauses, gives a wrong clock,
// and starts on old copies of their storage. `PAY_ONCE_SEED` and `PAY_ONCE_STEPS` choose another run.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { cpSync, mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseCoins } from "../../src/index.ts";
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

test("each key is paid once, through kills, pauses, old storages and wrong clocks", async () => {
  const orders = Array.from({ length: KEYS }, (_, nth) => {
    const kind = (["send", "withdraw"] as const)[nth % 2]!;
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

  await bridge.quay.refresh();
  const { items } = await until("a whole list", async () => {
    const page = await wallet.withdrawals();
    return page.has_archive && page.items.length >= KEYS / 2 ? page : null;
  });
  for (const { kind, payee, key } of orders) {
    const times = {
      send: async () => (await bridge.balance(payee)) / UNITS,
      withdraw: async () => items.filter((it) => it.address === payee).length,
    };
    assert.equal(await times[kind](), 1, `${kind} under ${key}`);
  }
});
