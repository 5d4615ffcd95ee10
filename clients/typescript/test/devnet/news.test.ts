// A wallet's stream, from the devnet's relay and through nodes that break, stall or lie.

import assert from "node:assert/strict";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { createParser } from "eventsource-parser";
import { textOf } from "../../src/answers.ts";
import { Bridge, type News, parseCoins, ProofError } from "../../src/index.ts";
import { listen } from "../../src/listening.ts";
import { bridge, depositor, published, stranger } from "../devnet.ts";

const RELAY = published.index_urls![0]!;
const patience = () => AbortSignal.timeout(180_000);
const { wallet: payer } = await depositor(parseCoins("1"));

/** The news up to the first that `isLast`. The stream stays open. */
async function upTo(stream: AsyncIterator<News>, isLast: (news: News) => unknown) {
  for (const all: News[] = []; ;) {
    const { value, done } = await stream.next();
    assert(!done, `the news ended after ${JSON.stringify(all.slice(-5))}`);
    all.push(value);
    if (isLast(value)) return all;
  }
}

const isHead = (news: News) => news.kind === "head";
const amounts = (all: News[]) =>
  all.flatMap((it) => (it.kind === "payment" ? [it.item.amount] : []));

/** A client whose only node passes on the relay's events, as `doctor` leaves them. False drops one. */
async function through(context: TestContext, doctor: (name: string, data: any) => unknown) {
  const server = createServer(async (request, response) => {
    const closed = new AbortController();
    response.on("close", () => closed.abort());
    const parser = createParser({
      onEvent({ event, data, id }) {
        const told = JSON.parse(data);
        if (doctor(event!, told) === false) return;
        response.write(`event: ${event}\ndata: ${JSON.stringify(told)}\nid: ${id ?? ""}\n\n`);
      },
    });
    try {
      const answer = await fetch(RELAY + request.url, { signal: closed.signal });
      response.writeHead(answer.status);
      for await (const text of textOf(answer)) parser.feed(text);
    } catch {
      // Either side has hung up.
    }
    response.destroy();
  });
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  context.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  return new Bridge({ ...published, quay_urls: [url], index_urls: [] });
}

test("a wallet hears of its balance and coins, and a later run of each payment that it missed", async () => {
  const keys = stranger();
  const [shop, first] = [
    bridge.wallet(keys).account,
    bridge.wallet(keys).news({ signal: patience() }),
  ];
  assert.deepEqual((await upTo(first, isHead))[0], { kind: "balance", balance: 0 });
  await payer.send(shop, 1_001);
  const paid = await upTo(first, (it) => it.kind === "payment");
  assert(paid.some((it) => it.kind === "balance" && it.balance === 1_001));
  const saved = (await upTo(first, (it) => it.kind === "cursor")).at(-1)!;
  const outpoint = await payer.pay(keys.address, 50_000);
  await upTo(
    first,
    (it) => it.kind === "coins" && it.coins[0]?.outpoint === outpoint && it.coins[0].height,
  );
  await first.return(undefined);

  await payer.send(shop, 1_002);
  await payer.send(shop, 1_003);
  assert(saved.kind === "cursor");
  const second = new Bridge(published)
    .wallet(keys)
    .news({ cursor: saved.cursor, signal: patience() });
  const missed = await upTo(second, (it) => it.kind === "payment" && it.item.amount === 1_003);
  await second.return(undefined);
  assert.deepEqual(amounts([...paid, ...missed]), [1_001, 1_002, 1_003]);
});

test("no false balance, payment, crossing or block is passed on", async (context) => {
  await payer.send(bridge.wallet(stranger()).account, 2_001);
  const LIES: Record<string, (told: any) => unknown> = {
    account: (told) => (told.proof.values[0].value = "ff01"),
    payments: (told) => (told.items[0].amount += 1),
    crossings: (told) => (told.deposits[0].minted += 1),
    head: (told) => (told.head.header.height += 1_000_000),
  };
  const KINDS = { account: "balance", payments: "payment", crossings: "deposit", head: "head" };
  for (const [event, kind] of Object.entries(KINDS)) {
    const liar = await through(context, (name, told) => name !== event || LIES[event]!(told));
    const stream = liar.wallet(payer.keys).news({ cursor: "1-0.0.0.0", signal: patience() });
    const heard = await upTo(stream, (it) => it.kind === "quiet" && it.error instanceof ProofError);
    await stream.return(undefined);
    assert(!heard.some((it) => it.kind === kind), kind);
  }
});

test("a payment that a node repeats under another number is told once", async (context) => {
  const keys = stranger();
  await payer.send(bridge.wallet(keys).account, 3_001);
  const again = (it: any) => [it, it, { ...it, cursor: `${it.height}-99999` }];
  const liar = await through(context, (_, told) => void (told.items &&= told.items.flatMap(again)));
  const stream = liar.wallet(keys).news({ cursor: "1-0.0.0.0", signal: patience() });
  const heard = await upTo(stream, (it) => it.kind === "payment");
  heard.push(...(await upTo(stream, isHead)));
  await stream.return(undefined);
  assert.deepEqual(amounts(heard), [3_001]);
});

test("a node that only repeats its last block is left, and what it kept back is told", async (context) => {
  let [isStalled, stalledAt] = [true, undefined as unknown];
  const stalling = await through(context, (name, told) => {
    if (isStalled && name === "head") told.head = stalledAt ??= told.head;
    return !isStalled || !stalledAt || name === "head";
  });
  const { account } = bridge.wallet(stranger());
  const times = {
    quietMs: 3_000,
    openingMs: 60_000,
    renewalMs: 1e9,
    firstPauseMs: 1,
    longestPauseMs: 1,
  };
  const stream = listen(stalling, { account, scripts: () => [] }, patience(), times);
  await upTo(stream, isHead);
  await payer.send(account, 4_001);
  const heard = await upTo(stream, (it) => it.kind === "quiet");
  assert.match(String((heard.at(-1) as { error: unknown }).error), /gone quiet/);
  isStalled = false;
  heard.push(...(await upTo(stream, (it) => it.kind === "payment")));
  await stream.return(undefined);
  assert.deepEqual(amounts(heard), [4_001]);
});
