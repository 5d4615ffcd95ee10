// One list of an account's payments that no count covers, merged from indexers that may forge, repeat
// or hide them. Nothing proves such a list whole, so it moves only over blocks that some indexer says
// it has, and one honest indexer makes up for the others.

import { isWhole } from "./answers.ts";
import { demand, ForkError, UnreachableError } from "./errors.ts";
import { type Place, placeIn, placeText } from "./payment-cursors.ts";
import type { Hex } from "./types.ts";

/** More transfers than fit in a block. */
const BLOCK_PAYMENTS_MAX = 65_536;

export interface Payment {
  request: Hex;
  amount: number;
  height: number;
  time_ms: number;
  cursor: string;
}

interface Page<T> {
  items: T[];
  next_cursor: string | null;
  height: number;
  gaps: { first_height: number; last_height: number }[];
}

export interface Source<T> {
  /** The payments after one of the indexer's own cursors, oldest first, as of block `reached` or later. */
  page(cursor: string, reached: number): Promise<Page<T>>;
  /** Throws unless the payment may be credited. */
  check(payment: T): Promise<void>;
}

/** Blocks that a source has whole. It lists no payment in any but the `last`. */
interface Span<T> {
  first: number;
  last: number;
  payments: T[];
}

/** A page, oldest first, that went back or stood still would give a payment twice, or never end. */
export function checkGoesOn(page: Page<Payment>, asked: string): void {
  const rankOf = (cursor: string) => {
    const { height, number, request } = placeIn(cursor);
    demand(request === "", "a cursor is misspelt");
    return [height, number].map((part) => String(part).padStart(16, "0")).join();
  };
  let last = rankOf(asked);
  for (const { cursor, height } of page.items) {
    const isInOrder = isWhole(height) && rankOf(cursor) > last && parseInt(cursor) === height;
    demand(isInOrder, "the page is out of order");
    last = rankOf(cursor);
  }
  const goesOn = page.next_cursor === null || rankOf(page.next_cursor) >= last;
  demand(goesOn && (page.items.length > 0 || !page.next_cursor), "the next page would repeat this");
}

function lacks(first: number, last: number): UnreachableError {
  return new UnreachableError(`the indexer lacks blocks ${first} to ${last}`);
}

/** The parts of blocks `first` to `last` that are in none of the page's gaps. */
function* around<T>({ gaps }: Page<T>, first: number, last: number): Generator<Span<T>> {
  for (const gap of gaps.toSorted((one, other) => one.first_height - other.first_height)) {
    if (gap.first_height > last) break;
    if (gap.first_height > first) yield { first, last: gap.first_height - 1, payments: [] };
    first = Math.max(first, gap.last_height + 1, gap.first_height);
  }
  if (first <= last) yield { first, last, payments: [] };
}

/**
 * One source's checked payments after `start`. Behind one URL each page may be another indexer's, so
 * a page speaks only for the blocks that it says it has.
 */
async function* spansOf<T extends Payment>(
  source: Source<T>,
  start: Place,
): AsyncGenerator<Span<T>> {
  let [payments, listed] = [[] as T[], new Set<Hex>()];
  // The block in hand, and whether every page that it runs over has had it.
  let [height, isCovered] = [Math.max(start.height, 1), true];
  for (let cursor = placeText({ ...start, request: "" }); ;) {
    const page = await source.page(cursor, height);
    const isInGap = (at: number) =>
      page.gaps.some((it) => it.first_height <= at && at <= it.last_height);
    const moveTo = function* (next: number) {
      if (next <= height) return;
      if (isCovered) yield { first: height, last: height, payments };
      yield* around(page, height + 1, next - 1);
      [payments, listed, height, isCovered] = [[], new Set(), next, !isInGap(next)];
    };
    isCovered &&= !isInGap(height);
    for (const payment of page.items) {
      yield* moveTo(payment.height);
      demand(!listed.has(payment.request), `the indexer lists ${payment.request} twice`);
      demand(listed.add(payment.request).size <= BLOCK_PAYMENTS_MAX, "no block holds so many");
      if (height === start.height && payment.request <= start.request) continue;
      await source.check(payment);
      payments.push(payment);
    }
    if (page.next_cursor === null) {
      yield* moveTo(page.height + 1);
      const gap = page.gaps.find((it) => it.last_height >= page.height);
      if (gap) throw lacks(gap.first_height, gap.last_height);
      return;
    }
    cursor = page.next_cursor;
    yield* moveTo(parseInt(cursor));
  }
}

/**
 * Each payment after `start` and up to `lastHeight` that any source has, once, with a cursor to go on
 * from. A source that fails is dropped, and the last to fail throws unless another has reached its end.
 */
export async function* paymentsAfter<T extends Payment>(
  sources: Source<T>[],
  start: Place,
  lastHeight = Infinity,
) {
  let trouble: unknown = new UnreachableError("no indexer answers: none is known");
  let hasEnded = false;
  const advance = async (spans: AsyncGenerator<Span<T>>) => {
    try {
      const next = await spans.next();
      hasEnded ||= next.done === true;
      return next.done ? [] : [{ spans, ...next.value }];
    } catch (error) {
      if (error instanceof ForkError) throw error;
      trouble = error;
      return [];
    }
  };
  const begin = (source: Source<T>) => advance(spansOf(source, start));
  let heads = (await Promise.all(sources.map(begin))).flat();
  let next = Math.max(start.height, 1);
  while (heads.length > 0) {
    const first = Math.min(...heads.map((head) => head.first));
    if (first > next) throw lacks(next, first - 1);
    const height = Math.min(...heads.map((head) => head.last));
    if (height > lastHeight) return;
    const due = heads.filter((head) => head.last === height);
    const payments = new Map(due.flatMap((head) => head.payments).map((it) => [it.request, it]));
    for (const request of [...payments.keys()].sort()) {
      const number = height === start.height ? start.number : 0;
      const cursor = placeText({ height, number, suffix: start.suffix, request });
      yield { ...payments.get(request)!, cursor };
    }
    if (height === lastHeight) return;
    const later = await Promise.all(due.map((head) => advance(head.spans)));
    [heads, next] = [[...heads.filter((head) => !due.includes(head)), ...later.flat()], height + 1];
  }
  if (!hasEnded) throw trouble;
}
