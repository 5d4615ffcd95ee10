// One account, read in five ways from indexers behind one URL, which fail as a seed says. The seed
// fixes the faults and not the timing. Set SEED to try another.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Bridge, parseCoins, UnreachableError, type WebhookEvent } from "../../src/index.ts";
import { depositor, published, stranger, until } from "../devnet.ts";
import { balancer, FERRY, Indexer, serving } from "../pool.ts";

const SEED = process.env.SEED ?? "1";
const ROUNDS = 10;
const PAYMENTS_A_ROUND = 4;

/** Picks among things, in an order that follows from the seed and `purpose`. */
function picker(purpose: string) {
  let draws = 0;
  return <T>(among: T[]): T => {
    const digest = createHash("sha256").update(`${SEED} ${purpose} ${draws++}`).digest();
    return among[digest.readUInt32BE() % among.length]!;
  };
}

test("each of five ways gives every payment once, or says what it lacks", async (t) => {
  const [{ wallet: payer }, keys] = [await depositor(parseCoins("1")), stranger()];
  const folder = mkdtempSync(join(tmpdir(), "ferry-five-ways-"));
  const indexers = ["a", "b", "c"].map((name) => new Indexer(join(folder, name)));
  const route = picker("calls");
  const pool = await balancer(() =>
    route([published.index_urls![0]!, ...indexers.map((it) => it.url)]),
  );
  const network = { ...published, index_urls: [pool] };
  const bridge = new Bridge(network);
  const shop = bridge.wallet(keys);
  const [ending, readers] = [new AbortController(), [] as Promise<unknown>[]];
  t.after(async () => {
    ending.abort();
    await Promise.allSettled([...indexers.map((it) => it.kill()), ...readers]);
    rmSync(folder, { recursive: true });
  });

  const posted = indexers.map(() => [] as { id: string; event: WebhookEvent }[]);
  for (const [nth, indexer] of indexers.entries()) {
    const receiver = createServer(async (call, answer) => {
      const event = (await json(call).catch(() => null)) as WebhookEvent | null;
      if (event) posted[nth]!.push({ id: String(call.headers["webhook-id"]), event });
      answer.end();
    });
    await indexer.found(shop.account, await serving(receiver));
  }

  writeFileSync(join(folder, "network.json"), JSON.stringify(network));
  const line = `wallet serve --json --network network.json --listen 127.0.0.1:0 --database feed --token-file token --watch-only ${shop.account} --refund-descriptor ${keys.descriptor}`;
  const service = spawn(FERRY, line.split(" "), {
    cwd: folder,
    stdio: ["ignore", "pipe", "ignore"],
  });
  ending.signal.addEventListener("abort", () => service.kill("SIGKILL"));
  readers.push(once(service, "exit"));
  const about = JSON.parse((await once(createInterface(service.stdout), "line"))[0]);
  assert(about.url, JSON.stringify(about));
  const headers = { authorization: `Bearer ${readFileSync(join(folder, "token"), "utf8").trim()}` };

  // Each reader credits a memo together with the cursor that it will go on from.
  const read = {
    history: [] as string[],
    stream: [] as string[],
    csv: [] as string[],
    feed: [] as string[],
  };
  const cursors: Partial<Record<keyof typeof read, string>> = {};
  const surprises: unknown[] = [];
  let hasStreamSaidGap = false;
  const ways = {
    async history() {
      for await (const { memo, cursor } of bridge.history.payments(shop.account, cursors.history)) {
        read.history.push(memo);
        cursors.history = cursor;
      }
    },
    async stream() {
      const told = [];
      for await (const news of shop.news({
        cursor: cursors.stream ?? "0-0.0.0.0",
        signal: ending.signal,
      })) {
        if (news.kind === "payment") told.push(news.item.memo);
        if (news.kind === "gap" && news.of === "payments") hasStreamSaidGap = true;
        // It would stay with a sequencer for minutes.
        if (news.kind === "head" && !news.has_payments) return;
        if (news.kind !== "cursor") continue;
        cursors.stream = news.cursor;
        read.stream.push(...told);
        if (told.length > 0) return;
      }
    },
    async csv() {
      const url = `${bridge.history.csvUrl(shop.account)}&cursor=${cursors.csv ?? "0-0"}`;
      const answer = fetch(url, { signal: ending.signal });
      const text = await answer.then((it) => (it.ok ? it.text() : "")).catch(() => "");
      for (const row of text.trim().split("\n").slice(1)) {
        read.csv.push(row.split(",").at(-2)!);
        cursors.csv = row.split(",")[0];
      }
    },
    async feed() {
      const answer = await fetch(`${about.url}/v1/feed?after=${cursors.feed ?? 0}`, { headers });
      const { entries = [] } = (await answer.json()) as {
        entries?: { memo: string; number: number }[];
      };
      for (const { memo, number } of entries) {
        read.feed.push(memo);
        cursors.feed = String(number);
      }
    },
  };
  const keepReading = async (way: () => Promise<void>) => {
    while (!ending.signal.aborted) {
      await way().catch((error) => error instanceof UnreachableError || surprises.push(error));
      await sleep(100);
    }
  };
  readers.push(...Object.values(ways).map(keepReading));

  const [pick, paid] = [picker("faults"), new Map<string, number>()];
  const pay = async (memo: string) =>
    paid.set(memo, (await payer.send(shop.account, 1_000, memo)).height);
  for (let round = 0; round < ROUNDS; round++) {
    const victim = pick(indexers);
    const [name, fault] = pick(Object.entries(victim.faults));
    t.diagnostic(`indexer ${indexers.indexOf(victim)}: ${name}`);
    await fault();
    await Promise.all(
      Array.from({ length: PAYMENTS_A_ROUND }, (_, nth) => pay(`r${round}n${nth}`)),
    );
    await sleep(1_000);
    pick(indexers).mend();
  }
  indexers.forEach((it) => it.mend());
  await pay("last");

  const all = [...paid.keys()].sort();
  for (const [way, memos] of Object.entries(read)) {
    const mayLack = () => way === "stream" && hasStreamSaidGap;
    await until(
      `the last payment by ${way}`,
      async () => memos.includes("last") || mayLack() || surprises.length > 0,
    );
    assert.deepEqual(surprises, []);
    assert.deepEqual(
      [...memos].sort(),
      mayLack() ? all.filter((it) => memos.includes(it)) : all,
      way,
    );
  }
  t.diagnostic(`the stream told of ${read.stream.length} of ${all.length} payments`);
  for (const [nth, events] of posted.entries()) {
    const isTold = ([memo, height]: [string, number]) =>
      events.some(({ event: { type, data } }) =>
        type === "gap"
          ? data.first_height <= height && height <= data.last_height
          : type === "transfer" && data.memo === memo,
      );
    await until(`the webhooks of indexer ${nth}`, async () => [...paid].every(isTold));
  }
  const byId = new Map(posted.flat().map(({ id, event }) => [id, event]));
  const credited = [...byId.values()].flatMap((it) => (it.type === "transfer" ? it.data.memo : []));
  assert.deepEqual(credited.sort(), all, "webhooks");
});
