// The payments that Quay counts in an account's row. Each is proven by itself, so a list that has as
// many as the row is whole, whatever the indexers have hidden. See journal/payment-counts.md.

import { demand, ForkError, messageOf, UnreachableError } from "./errors.ts";
import { type Cursor, cursorText, type Place, placeText } from "./payment-cursors.ts";
import type { Payment, Source } from "./payments.ts";
import type { Quay } from "./quay/client.ts";
import * as rows from "./quay/rows.ts";
import type { Hex } from "./types.ts";

const DAY_S = 86_400;

/** An account's count of the transfers to it, as Quay proves it after block `height`. */
export interface Count {
  height: number;
  /** It wraps around at 2^32. */
  count: number;
  /** It covers no payment before this day, since an account that is deleted loses its count. */
  sinceDay: number;
  /** Nor any below this block, which is the first under rules 5. */
  firstHeight: number;
}

export async function countOf(quay: Quay, key: Hex): Promise<Count> {
  const [account, began] = [rows.account(key), rows.rulesBegan(5)];
  const proven = await quay.read([account, began, rows.deletedAccounts]);
  const [{ height }, row] = [proven.header, proven.get(account)];
  return {
    height,
    count: row?.transfersIn ?? 0,
    sinceDay: row?.countedSinceDay ?? (proven.get(rows.deletedAccounts) ?? 0) / DAY_S,
    firstHeight: proven.get(began) ?? height + 1,
  };
}

export function covers({ firstHeight, sinceDay }: Count, payment: Payment): boolean {
  return payment.height >= firstHeight && payment.time_ms >= sinceDay * DAY_S * 1_000;
}

/** Whether a payment after `start` could be one that the count doesn't cover. */
export function mayLeaveOut({ firstHeight, sinceDay }: Count, start: Cursor): boolean {
  if (start.counted?.sinceDay === sinceDay) return false;
  return sinceDay > 0 || Math.max(start.height, 1) < firstHeight || start.number > 0;
}

/** An indexer's own cursor stands for the end of its block. */
export function hasPassed(place: Place, { height, request }: Payment): boolean {
  return (
    height < place.height ||
    (height === place.height && (place.number > 0 || request <= place.request))
  );
}

/** Adds the covered payments after `from` that `source` proves, until `found` has all that are `due`. */
async function gather<T extends Payment>(
  source: Source<T>,
  [row, from, due]: [Count, Place, number],
  found: Map<Hex, T>,
): Promise<void> {
  const listed = new Set<Hex>();
  let cursor: string | null = placeText({ ...from, request: "" });
  while (cursor !== null) {
    const page = await source.page(cursor, row.height);
    for (const payment of page.items) {
      if (payment.height > row.height) return;
      demand(!listed.has(payment.request), `the indexer lists ${payment.request} twice`);
      listed.add(payment.request);
      if (found.has(payment.request) || hasPassed(from, payment)) continue;
      await source.check(payment);
      // Quay counts no transfer of nothing, so one must not stand in for a hidden payment.
      if (payment.amount > 0 && covers(row, payment)) found.set(payment.request, payment);
      if (found.size === due) return;
    }
    const gap = page.gaps.find((gap) => gap.last_height >= from.height);
    cursor = page.next_cursor;
    if (cursor === null && gap) {
      throw new UnreachableError(`it lacks blocks ${gap.first_height} to ${gap.last_height}`);
    }
  }
}

/**
 * Every covered payment after `start`, each with a cursor to go on from. It asks the sources in turn
 * until all are proven, and throws if some are still missing.
 */
export async function countedAfter<T extends Payment>(
  sources: Source<T>[],
  row: Count,
  start: Cursor,
): Promise<T[]> {
  if (row.height < start.height) return [];
  const { sinceDay, firstHeight } = row;
  const given = start.counted?.sinceDay === sinceDay ? start.counted.count : 0;
  // A cursor with no count doesn't say how many it has passed, so those are counted again.
  const from = start.counted ? start : { ...start, height: firstHeight, number: 0, request: "" };
  const [due, found] = [(row.count - given) >>> 0, new Map<Hex, T>()];
  let trouble = "no indexer lists the rest";
  for (const source of sources) {
    if (found.size === due) break;
    await gather(source, [row, from, due], found).catch((error) => {
      if (error instanceof ForkError) throw error;
      trouble = messageOf(error);
    });
  }
  if (found.size < due) {
    throw new UnreachableError(`indexers prove ${found.size} of ${due} payments: ${trouble}`);
  }
  const inOrder = [...found.values()].sort(
    (one, other) => one.height - other.height || (one.request < other.request ? -1 : 1),
  );
  const numbered = inOrder.map((payment, nth) => {
    const counted = { sinceDay, count: (given + nth + 1) >>> 0 };
    const { height, request } = payment;
    return { ...payment, cursor: cursorText({ ...start, height, number: 0, request, counted }) };
  });
  return numbered.filter((payment) => !hasPassed(start, payment));
}
