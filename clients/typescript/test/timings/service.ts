// Times the wallet service when it is small, fills it, and times it again: idle, and while it makes
// invoices at a fixed rate. scripts/bench-wallet-service runs this, and says what the arguments are.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync, statSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";
import { WalletService } from "../../src/service/index.ts";
import { all, ferry, PAYEE, startService } from "../service.ts";

/** Each call is made this often, or for this long. */
const [TIMES, TIMING_MS] = [100, 3_000];
/** One Node thread can make about 2,000 calls a second without delaying its own clock. */
const WORKERS = 4;
const CALLS_A_WORKER = 32;
const AMOUNT = 200_000;

/** A worker's share of the invoices. With a `rate` it keeps to that, and without it goes flat out. */
interface Load {
  url: string;
  token: string;
  name: string;
  count: number;
  customers: number;
  rate?: number;
}

const expiryIn = (seconds: number) => Math.floor(Date.now() / 1_000) + seconds;

/** Each call's time, counted from when it was due, so that a stall counts against all that it delays. */
async function makeInvoices({ url, token, name, count, customers, rate }: Load): Promise<number[]> {
  const [service, timesMs] = [new WalletService(url, token), [] as number[]];
  // Opens the connections, and has Node compile its client, before the clock starts.
  for (let round = 0; round < 10; round++)
    await Promise.all(Array.from({ length: CALLS_A_WORKER }, () => service.status()));
  const make = async (nth: number, due: number) => {
    // A few customers are far busier than the rest, and one invoice in ten expires during the run.
    const reference = `customer ${Math.floor(customers * Math.random() ** 4)}`;
    const order = { key: `${crypto.randomUUID()} ${name}`, amount: AMOUNT + nth, reference };
    const { invoice } = await service.createInvoice({
      ...order,
      expiry_s: expiryIn(nth % 10 ? 86_400 : 20),
    });
    timesMs.push(performance.now() - due);
    assert.deepEqual([invoice.key, invoice.amount], [order.key, order.amount]);
  };
  const [began, calls] = [performance.now(), [] as Promise<void>[]];
  let next = 0;
  const flatOut = async () => {
    while (next < count) await make(next++, performance.now());
  };
  for (; rate && next < count; next++) {
    const due = began + (1_000 * next) / rate;
    if (due > performance.now()) await sleep(due - performance.now());
    calls.push(make(next, due));
  }
  await Promise.all(rate ? calls : Array.from({ length: CALLS_A_WORKER }, flatOut));
  return timesMs;
}

function inWorkers(load: Load): Promise<number[]> {
  const share = {
    ...load,
    count: Math.ceil(load.count / WORKERS),
    rate: load.rate && load.rate / WORKERS,
  };
  const work = () =>
    new Promise<number[]>((resolve, reject) => {
      new Worker(new URL(import.meta.url), { workerData: share })
        .on("message", resolve)
        .on("error", reject);
    });
  return Promise.all(Array.from({ length: WORKERS }, work)).then((shares) => shares.flat());
}

/** The median and the p99. */
function summary(timesMs: number[]): string {
  const sorted = Float64Array.from(timesMs).sort();
  const at = (share: number) => sorted[Math.ceil(share * sorted.length) - 1]!;
  return [at(0.5), at(0.99)].map((ms) => ms.toFixed(ms < 9.95 ? 1 : 0)).join(", ");
}

/** Each call's summaries, by when it was timed. */
const table = new Map<string, Map<string, string>>();

function report(when: string, name: string, timesMs: number[]): void {
  table.set(name, (table.get(name) ?? new Map()).set(when, summary(timesMs)));
}

function printTable(): void {
  const columns = [...table.values().next().value!.keys()];
  console.log(["median and p99, ms", ...columns].join(" | "));
  console.log(["---", ...columns.map(() => "---")].join(" | "));
  for (const [name, cells] of table)
    console.log([name, ...columns.map((when) => cells.get(when) ?? "")].join(" | "));
}

async function until<T>(look: () => Promise<T | undefined>): Promise<T> {
  for (let found; ; await sleep(100)) if ((found = await look())) return found;
}

async function main(customers: number, invoices: number, rate: number, seconds: number) {
  const { service, url, token, account, database, pid, stop } = await startService();
  const create = (key: string, more = {}) =>
    service.createInvoice({ key, amount: AMOUNT, expiry_s: expiryIn(3_600), ...more });
  const signUp = (count: number) =>
    service.addresses(Array.from({ length: count }, (_, nth) => `customer ${nth}`));
  try {
    await ferry("wallet", "deposit", "1", "--yes");
    await ferry("wallet", "send", "0.1", account, "--yes");
    const paid = (await create("paid")).invoice.id;
    await ferry("wallet", "send", "0.002", account, "--memo", paid, "--yes");
    await service.waitForInvoice(paid);
    await service.pay("held", { to: account, amount: 1e12 });
    await signUp(10);

    /** A new deposit that is too small to be minted, for the calls that refund one. */
    const payTooLittle = async () => {
      await ferry("devnet", "faucet", (await service.address("customer 0")).keelchain, "0.0005");
      const listed = () => all(service.deposits({ reference: "customer 0", state: "too_small" }));
      return (await until(async () => (await listed()).find((deposit) => !deposit.refund_txid))).id;
    };
    const timeTypeScript = async (when: string) => {
      const [small, made] = [await payTooLittle(), [] as Awaited<ReturnType<typeof create>>[]];
      const longest = { description: "d".repeat(200), return_url: `https://${"u".repeat(492)}` };
      const page = async (url: string) =>
        (await fetch(url, { headers: { authorization: `Bearer ${token}` } })).text();
      const calls: Record<string, (nth: number) => Promise<unknown>> = {
        "make an invoice": async (nth) => made.push(await create(`${when} ${nth}`)),
        "the longest invoice": (nth) => create(`${when} ${nth}`.padEnd(80, "k"), longest),
        "get an invoice": (nth) => service.invoice(made[nth % made.length]!.invoice.id),
        "invoices by key": (nth) => all(service.invoices({ key: `${when} ${nth}` })),
        "a page of invoices": () => all(service.invoices({ state: "new" }), 1_000),
        "a first link": (nth) => service.invoiceLink(made[nth % made.length]!.invoice.id),
        "a checkout, again": (nth) => page(made[nth % 5]!.checkout_url),
        "refund an invoice": () => service.refundInvoice(paid, {}, { waitS: 0 }),
        "a Quay address": (nth) => service.address(`customer ${nth % 10}`),
        "a new fast address": (nth) => service.address(`${when} ${nth}`, { fast: true }),
        "deposits by customer": () => all(service.deposits({ reference: "customer 0" })),
        "a page of deposits": () => all(service.deposits(), 1_000),
        "refund a deposit": () => service.refundDeposit(small, { to: PAYEE }),
        "a quote": () => service.quote({ to: PAYEE, amount: AMOUNT }),
        "an unsigned payout": () => service.unsigned("held"),
        reclaim: () => service.reclaim("held"),
        status: () => service.status(),
        metrics: () => page(`${url}/metrics`),
      };
      for (const [name, call] of Object.entries(calls)) {
        const [timesMs, end] = [[] as number[], performance.now() + TIMING_MS];
        while (timesMs.length < TIMES && performance.now() < end) {
          const began = performance.now();
          await call(timesMs.length);
          timesMs.push(performance.now() - began);
        }
        report(when, name, timesMs);
      }
    };
    const timePython = async (when: string) => {
      const given = ["../python/timings.py", url, token, when, paid, await payTooLittle(), "held"];
      const env = { ...process.env, PYTHONPATH: "../python/src" };
      const { stdout } = await promisify(execFile)("python3", given, { env });
      for (const line of stdout.trim().split("\n"))
        report(when, ...(JSON.parse(line) as [string, number[]]));
    };
    const timed = async <T>(what: string, count: number, work: () => Promise<T>) => {
      const began = performance.now();
      const result = await work();
      const tookS = (performance.now() - began) / 1_000;
      console.error(
        `${count} ${what} in ${tookS.toFixed(1)} s: ${Math.round(count / tookS)} a second`,
      );
      return result;
    };

    await timeTypeScript("small, TypeScript");
    await timePython("small, Python");
    await timed("customers", customers, () => signUp(customers));
    const load = { url, token, customers };
    const fill = () => inWorkers({ ...load, name: "fill", count: invoices });
    console.error(`each took ${summary(await timed("invoices", invoices, fill))} ms`);
    await timeTypeScript("large, TypeScript");
    await timePython("large, Python");
    const steady = inWorkers({ ...load, name: "steady", count: rate * seconds, rate });
    await Promise.all([steady, timeTypeScript("loaded, TypeScript")]);
    printTable();
    console.error(`at ${rate} invoices a second, each took ${summary(await steady)} ms`);
    const memory = /VmHWM:\s*(\d+)/.exec(readFileSync(`/proc/${pid}/status`, "utf8"))![1];
    console.error(
      `database: ${statSync(database).size >> 20} MiB; peak memory: ${Number(memory) >> 10} MiB`,
    );
  } finally {
    await stop();
  }
}

if (isMainThread) await main(...(process.argv.slice(2).map(Number) as Parameters<typeof main>));
else parentPort!.postMessage(await makeInvoices(workerData));
