// Following the newest of an account's crossings. Its lists are read again whenever its news says that
// they have changed, and every few seconds only while no node gives news.

import { UnreachableError } from "./errors.ts";
import { listen } from "./listening.ts";
import type { News, Update } from "./news.ts";
import type { Reader } from "./reader.ts";
import { sleep } from "./sleep.ts";

const WHILE_QUIET_MS = 5_000;
/** A node that keeps a crossing's news back delays it by this much. */
const UNPROMPTED_MS = 300_000;
/** However often news comes. */
const BETWEEN_READS_MS = 100;

interface Following {
  account: string;
  limit: number;
  news?: (signal: AbortSignal) => AsyncIterable<News>;
}

/** The newest `limit` crossings of each kind as they are now, and then each that changes. */
export async function* updates(
  bridge: Reader,
  { account, limit, news = (it) => listen(bridge, { account, scripts: () => [] }, it) }: Following,
  signal: AbortSignal,
): AsyncGenerator<Update> {
  const ended = new AbortController();
  let [bell, shown, isQuiet] = [new AbortController(), new Set<string>(), false];
  const ring = async () => {
    for await (const { kind } of news(ended.signal)) {
      if (kind === "quiet" || kind === "head") isQuiet = kind === "quiet";
      if (["deposit", "withdrawal", "gap", "quiet"].includes(kind)) bell.abort();
    }
  };
  // Only a fork ends the news, and the next read throws for that too.
  ring().catch(() => bell.abort());
  try {
    while (!signal.aborted) {
      bell = new AbortController();
      const now = await read(bridge, account, limit);
      yield* now?.filter((update) => !shown.has(JSON.stringify(update))) ?? [];
      if (now) shown = new Set(now.map((update) => JSON.stringify(update)));
      await sleep(BETWEEN_READS_MS, signal);
      await sleep(isQuiet || !now ? WHILE_QUIET_MS : UNPROMPTED_MS, bell.signal, signal);
    }
  } finally {
    ended.abort();
  }
}

/** Oldest first, or null while Quay is down. */
async function read(bridge: Reader, account: string, limit: number): Promise<Update[] | null> {
  try {
    // An indexer is asked first, and one that has stopped would otherwise always reach the floor.
    await bridge.quay.head();
    const deposits = (await bridge.deposits(account, { limit })).items.reverse();
    const withdrawals = (await bridge.withdrawals(account, { limit })).items.reverse();
    return [
      ...deposits.map((item) => ({ kind: "deposit" as const, item })),
      ...withdrawals.map((item) => ({ kind: "withdrawal" as const, item })),
    ];
  } catch (error) {
    if (error instanceof UnreachableError) return null;
    throw error;
  }
}
