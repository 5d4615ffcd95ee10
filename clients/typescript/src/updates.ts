// Following an account's crossings. Pushed events carry no proofs, so each is only a bell that says
// when to read again, and a node that rings no bell delays the news by a few seconds at most.

import { createParser } from "eventsource-parser";
import { textOf } from "./answers.ts";
import type { Reader } from "./reader.ts";
import { UnreachableError } from "./errors.ts";
import type { Deposit, Withdrawal } from "./types.ts";

const UNPROMPTED_MS = 5_000;
/** How often Keelchain is asked for payments to an address that Quay has closed. */
const REOPEN_MS = 10_000;
const RECONNECT_MS = 1_000;
/** However often the bell rings. */
const BETWEEN_READS_MS = 100;

export type Update = { kind: "deposit"; item: Deposit } | { kind: "withdrawal"; item: Withdrawal };

function sleep(durationMs: number, ...signals: AbortSignal[]): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signals.forEach((signal) => signal.removeEventListener("abort", wake));
      resolve();
    };
    const timer = setTimeout(wake, signals.some((signal) => signal.aborted) ? 0 : durationMs);
    signals.forEach((signal) => signal.addEventListener("abort", wake));
  });
}

async function listen(url: () => string, ring: () => void, signal: AbortSignal): Promise<void> {
  while (!signal.aborted) {
    try {
      // A stream that outgrows any one answer is simply opened again.
      const parser = createParser({ onEvent: ring });
      for await (const text of textOf(await fetch(url(), { signal }))) parser.feed(text);
    } catch {
      // Reading goes on without the bell.
    }
    await sleep(RECONNECT_MS, signal);
  }
}

async function repeat(work: () => Promise<void>, signal: AbortSignal): Promise<void> {
  while ((await sleep(REOPEN_MS, signal), !signal.aborted)) {
    // The reads report an outage of Quay, and need no Keelchain node.
    await work().catch(() => {});
  }
}

/** The newest `limit` crossings of each kind as they are now, and then each that changes. */
export async function* updates(
  bridge: Reader,
  { account, limit, reopen }: { account: string; limit: number; reopen?: () => Promise<void> },
  signal: AbortSignal,
): AsyncGenerator<Update> {
  const ended = new AbortController();
  let [bell, shown] = [new AbortController(), new Set<string>()];
  const url = () => `${bridge.quay.nodes.urls[0]}/v1/bridge/accounts/${account}/updates`;
  void listen(
    () => `${url()}?limit=${limit}`,
    () => bell.abort(),
    ended.signal,
  );
  if (reopen) void repeat(reopen, ended.signal);
  try {
    while (!signal.aborted) {
      bell = new AbortController();
      const now = await read(bridge, account, limit);
      yield* now?.filter((update) => !shown.has(JSON.stringify(update))) ?? [];
      if (now) shown = new Set(now.map((update) => JSON.stringify(update)));
      await sleep(BETWEEN_READS_MS, signal);
      await sleep(UNPROMPTED_MS, bell.signal, signal);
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
