// Keeping one stream of an account's news open, at whichever node gives it. See journal/wallet-stream.md.

import { createParser, type EventSourceMessage } from "eventsource-parser";
import { textOf } from "./answers.ts";
import { ForkError, messageOf, ProofError, UnreachableError } from "./errors.ts";
import { type News, NewsChecker } from "./news.ts";
import { NoAnswer, Node } from "./quay/nodes.ts";
import type { Reader } from "./reader.ts";
import { sleep } from "./sleep.ts";
import type { Header, Hex } from "./types.ts";

const TIMES = {
  /** A node is left once its newest block has fallen this far behind. It sends one every 15 seconds. */
  quietMs: 45_000,
  openingMs: 10_000,
  /** A stream opens with proofs of how things stand, so a node can keep news back for no longer. */
  renewalMs: 300_000,
  /** The pause before another try is random, up to this, so that a crowd doesn't come all at once. */
  firstPauseMs: 2_000,
  longestPauseMs: 16_000,
};

export interface Interests {
  account: string;
  /** The Keelchain scripts to follow. The stream is opened anew when they change. */
  scripts: () => Hex[];
  /** From the last `cursor` news of an earlier run. Without one, only payments from now on are told. */
  cursor?: string;
}

/** How things stand, and then each change, until `signal`. It throws only for a fork or a bad cursor. */
export async function* listen(
  bridge: Reader,
  { account, scripts, cursor }: Interests,
  signal: AbortSignal,
  times = TIMES,
): AsyncGenerator<News> {
  const checker = new NewsChecker(bridge, account, cursor);
  const relays = (bridge.published.index_urls ?? []).map((url) => url.replace(/\/+$/, ""));
  relays.push(...relays.splice(0, Math.floor(Math.random() * relays.length)));
  // A node that has stopped still opens a stream, so only a higher block ends a run of failures.
  let [failures, height] = [0, -1];
  while (!signal.aborted) {
    // Sequencers come after two rounds of the relays, so that they don't get a crowd that is only moving.
    const urls = [...relays, ...relays, ...bridge.quay.nodes.urls];
    const url = urls[failures % urls.length] ?? "";
    try {
      for await (const news of hear(url, checker, scripts, signal, times)) {
        if (news.kind === "head") {
          if (failures > 0 && news.header.height <= height) continue;
          [failures, height] = [0, Math.max(height, news.header.height)];
          if (relays.includes(url)) relays.push(...relays.splice(0, relays.indexOf(url)));
        }
        yield news;
      }
      relays.push(...relays.splice(0, 1));
    } catch (error) {
      if (error instanceof ForkError) throw error;
      if (signal.aborted) return;
      if (++failures > 1 || error instanceof UnreachableError) {
        const why = error instanceof ProofError ? ProofError : UnreachableError;
        yield { kind: "quiet", error: new why(`${url}: ${messageOf(error)}`) };
      }
      const mostMs = Math.min(times.firstPauseMs * 2 ** (failures - 1), times.longestPauseMs);
      await sleep(Math.random() * mostMs, signal);
    }
  }
}

/** One stream's news. It returns when the stream is due to be opened anew. */
async function* hear(
  url: string,
  checker: NewsChecker,
  scripts: () => Hex[],
  signal: AbortSignal,
  times: typeof TIMES,
): AsyncGenerator<News> {
  const [hangUp, openedMs, asked] = [new AbortController(), Date.now(), scripts().join()];
  const stop = () => hangUp.abort();
  let timer: ReturnType<typeof setTimeout> | undefined;
  const allow = (patienceMs: number) => {
    clearTimeout(timer);
    timer = setTimeout(() => hangUp.abort(new UnreachableError("it has gone quiet")), patienceMs);
  };
  signal.addEventListener("abort", stop);
  try {
    allow(times.openingMs);
    const query = new URLSearchParams({ scripts: asked, ...checker.open() });
    const path = `/v1/wallets/${checker.account}/updates?${query}`;
    const response = await fetch(url + path, { signal: hangUp.signal });
    if (response.status !== 200) throw new NoAnswer(`it answers with status ${response.status}`);
    allow(times.quietMs);
    const [node, lagOf] = [new Node(url, hangUp.signal), lagMeter()];
    for await (const event of eventsOf(response)) {
      for await (const news of checker.check(node, event)) {
        if (news.kind === "head") allow(Math.max(0, times.quietMs - lagOf(news.header)));
        yield news;
      }
      const isDue = event.event === "head" && Date.now() - openedMs >= times.renewalMs;
      if (isDue || scripts().join() !== asked) return;
    }
    throw new NoAnswer("it hung up");
  } finally {
    clearTimeout(timer);
    signal.removeEventListener("abort", stop);
    stop();
  }
}

/**
 * How much older a block is on arrival than the freshest was. That needs no right clock, and catches
 * a node that hands out old blocks one by one.
 */
function lagMeter(): (header: Header) => number {
  let leastMs = Infinity;
  return ({ time_ms }) => {
    const ageMs = Date.now() - time_ms;
    leastMs = Math.min(leastMs, ageMs);
    return ageMs - leastMs;
  };
}

/** Each event may be as long as any one answer. */
async function* eventsOf(response: Response): AsyncGenerator<EventSourceMessage> {
  const events: EventSourceMessage[] = [];
  const [parser, pieces] = [createParser({ onEvent: (it) => events.push(it) }), textOf(response)];
  for (let read = await pieces.next(); !read.done;) {
    parser.feed(read.value);
    const hasEnded = events.length > 0;
    yield* events.splice(0);
    read = await pieces.next(hasEnded);
  }
}
