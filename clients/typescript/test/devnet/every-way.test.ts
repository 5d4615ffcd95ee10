// One account, read every way from indexers behind one URL that lag, hang, die and are restored.
// SEED chooses the faults and the payments. The timing is the machine's.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Bridge, parseCoins, UnreachableError, type WebhookEvent } from "../../src/index.ts";
import { bridge, depositor, published, until, user } from "../devnet.ts";
import { Indexer, streamingBalancer } from "../indexers.ts";
import { serve } from "../liar.ts";

const [SEED, ROUNDS] = [Number(process.env.SEED ?? 1), Number(process.env.ROUNDS ?? 9)];
/** Enough for a page to end inside a block. */
const BURST = 130;

function dice(state: number): (count: number) => number {
  return (count) => (state = (state * 48_271) % 2_147_483_647) % count;
}

/** The books of a receiver that follows docs/guides/history.md. */
function balanceBy(events: Iterable<WebhookEvent>, account: string): number {
  const own = [...events].flatMap((event) =>
    event.type !== "gap" && event.account === account ? event.change : [],
  );
  return own.reduce((sum, change) => sum + change, 0);
}

test("every way of reading an account gives each payment once, or says what it lacks", async (context) => {
  const [{ wallet: payer }, { wallet: shop }] = [
    await depositor(parseCoins("1")),
    await user(parseCoins("1")),
  ];
  const events = new Map<string, WebhookEvent>();
  const receiver = await serve(context, async ({ body }) => {
    const event: WebhookEvent = JSON.parse(body);
    if (event.type !== "gap") events.set(event.data.cursor, event);
    return { status: 200, json: {} };
  });
  const start = (upstream: string[]) => new Indexer(context, upstream, receiver, shop.account);
  const indexers = [start(published.quay_urls), start(published.quay_urls)];
  // This one lags whenever the first is away.
  indexers.push(start([indexers[0]!.url]));
  await Promise.all(indexers.map((it) => it.reach(bridge.quay.floor)));
  const [draw, route] = [dice(SEED), dice(SEED + 1)];
  const url = await streamingBalancer(context, () => indexers[route(indexers.length)]!.url);
  const reader = () => new Bridge({ ...published, quay_urls: [url], index_urls: [url] });

  const [paid, listed, heard]: [string[], string[], string[]] = [[], [], []];
  const [{ history }, rows, ending] = [reader(), [] as string[][], new AbortController()];
  let [cursor, heardOfGap] = ["", false];
  const list = async () => {
    for await (const payment of history.payments(shop.account, cursor)) {
      listed.push(payment.request);
      cursor = payment.cursor;
    }
  };
  const download = async () => {
    const answer = await fetch(
      `${url}/v1/history/account/${shop.account}/csv?cursor=${rows.at(-1)?.[0] ?? "0-0"}`,
    );
    const lines = (await answer.text()).trim().split("\n").slice(1);
    if (answer.ok) rows.push(...lines.map((it) => it.split(",")));
  };
  const poll = async (read: () => Promise<void>, Outage: new () => Error) => {
    for (; !ending.signal.aborted; await sleep(50)) {
      await read().catch((error) => assert.ok(error instanceof Outage, error));
    }
  };
  const listen = async () => {
    const listening = { cursor: "0-0.0.0.0", signal: ending.signal };
    for await (const news of reader().wallet(shop.keys).news(listening)) {
      if (news.kind === "payment" && news.item.to === shop.account) heard.push(news.item.request);
      heardOfGap ||= news.kind === "gap" && news.of === "payments";
    }
  };
  const readers = Promise.all([poll(list, UnreachableError), poll(download, TypeError), listen()]);
  context.after(() => ending.abort());

  const pay = async () => {
    const sending = Array.from({ length: draw(2) ? BURST : 3 }, () =>
      payer.send(shop.account, 1_000),
    );
    paid.push(...(await Promise.all(sending)).map((it) => it.id));
    await sleep(draw(1_000));
  };
  await shop.deposit(parseCoins("0.5"), { fast: true });
  for (let round = 0; round < ROUNDS; round++) {
    const indexer = indexers[draw(indexers.length)]!;
    if (round % 3 === 0) await indexer.paused(pay);
    else await indexer.killed(round % 3 === 1 ? ["data", "backup"] : ["backup", "data"], pay);
  }
  await until("the deposit", async () => (await shop.balance()) > 1_000 * paid.length);
  await shop.send(payer.account, 500);
  await shop.withdraw({ address: shop.keys.address, amount: 1e6, feeMax: 1e6 });
  paid.push((await payer.send(shop.account, 1)).id);

  const [balance, last] = [await shop.balance(), paid.at(-1)!];
  await until(
    "the list and the export",
    async () => listed.includes(last) && rows.at(-1)?.[4] === last,
  );
  await until("the stream", async () => heardOfGap || heard.includes(last));
  await until("the webhooks", async () => balanceBy(events.values(), shop.account) === balance);
  ending.abort();
  await readers;
  context.diagnostic(`${paid.length} payments, of which the stream gave ${heard.length}`);
  const exported = rows
    .filter((it) => it[2] === "transfer" && it[6] === shop.account)
    .map((it) => it[4]);
  for (const told of [listed, exported, ...(heardOfGap ? [] : [heard])]) {
    assert.deepEqual(told.toSorted(), paid.toSorted());
  }
  assert.equal(new Set(heard).size, heard.length);
  assert.equal(
    rows.reduce((sum, it) => sum + Number(it[11]), 0),
    balance,
  );
});
