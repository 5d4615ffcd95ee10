// One list of an account's payments, from indexers that may forge, repeat or hide them.
//
// A proof gives a payment's block, but not its place in that block. So a block's payments are put in
// the order of their requests' ids, and a cursor names the block and the last id. No indexer can then
// move a payment to after a cursor that has passed it.

import { isWhole } from "./answers.ts";
import { demand, FerryError, ForkError, UnreachableError } from "./errors.ts";
import type { Hex } from "./types.ts";

/** More transfers than fit in a block. */
const BLOCK_PAYMENTS_MAX = 65_536;
const CURSOR = /^(0|[1-9]\d{0,14})-(0|[1-9]\d{0,7})(?:-([0-9a-f]{64}))?$/;

interface Payment {
  request: Hex;
  height: number;
  cursor: string;
}

interface Page<T> {
  items: T[];
  next_cursor: string | null;
  gaps: { first_height: number; last_height: number }[];
}

export interface Source<T> {
  /** The payments after one of the indexer's own cursors, oldest first. */
  page(cursor: string): Promise<Page<T>>;
  /** Throws unless the payment may be credited. */
  check(payment: T): Promise<void>;
}

/** Past an indexer's entry `number` in a block, and then past the payments up to `request` in it. */
interface Place {
  height: number;
  number: number;
  request: Hex;
}

export function placeOf(cursor: string): Place {
  const [, height, number, request = ""] = CURSOR.exec(cursor) ?? [];
  if (!height) throw new FerryError(`no list gave the cursor ${JSON.stringify(cursor)}`);
  return { height: Number(height), number: Number(number), request };
}

/** A page, oldest first, that went back or stood still would give a payment twice, or never end. */
export function checkGoesOn(page: Page<Payment>, asked: string): void {
  const rankOf = (cursor: string) => {
    const { height, number, request } = placeOf(cursor);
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

/** One source's checked payments after `start`, a whole block at a time. */
async function* blocksOf<T extends Payment>(source: Source<T>, start: Place): AsyncGenerator<T[]> {
  let [block, listed] = [[] as T[], new Set<Hex>()];
  let height = start.height;
  for (let cursor: string | null = `${start.height}-${start.number}`; cursor !== null;) {
    const page: Page<T> = await source.page(cursor);
    const gap = page.gaps.find((gap) => gap.last_height >= parseInt(cursor!));
    for (const payment of page.items) {
      if (gap && payment.height >= gap.first_height) break;
      if (payment.height !== height) {
        if (block.length > 0) yield block;
        [block, listed, height] = [[], new Set(), payment.height];
      }
      demand(!listed.has(payment.request), `the indexer lists ${payment.request} twice`);
      demand(listed.add(payment.request).size <= BLOCK_PAYMENTS_MAX, "no block holds so many");
      if (height === start.height && payment.request <= start.request) continue;
      await source.check(payment);
      block.push(payment);
    }
    cursor = page.next_cursor;
    if (gap && (cursor === null || parseInt(cursor) >= gap.first_height)) {
      if (block.length > 0) yield block;
      const blocks = `${gap.first_height} to ${gap.last_height}`;
      throw new UnreachableError(`the indexer lacks blocks ${blocks}`);
    }
  }
  if (block.length > 0) yield block;
}

/**
 * Each payment after `start` that any source has, once, with a cursor to go on from. A source that
 * fails is dropped, and the last to fail throws unless another has reached its end.
 */
export async function* paymentsAfter<T extends Payment>(sources: Source<T>[], start: Place) {
  let trouble: unknown = new UnreachableError("no indexer answers: none is known");
  let hasEnded = false;
  const advance = async (blocks: AsyncGenerator<T[]>) => {
    try {
      const next = await blocks.next();
      hasEnded ||= next.done === true;
      return next.done ? [] : [{ blocks, block: next.value, height: next.value[0]!.height }];
    } catch (error) {
      if (error instanceof ForkError) throw error;
      trouble = error;
      return [];
    }
  };
  let heads = (await Promise.all(sources.map((it) => advance(blocksOf(it, start))))).flat();
  while (heads.length > 0) {
    const height = Math.min(...heads.map((head) => head.height));
    const due = heads.filter((head) => head.height === height);
    const payments = new Map(due.flatMap((head) => head.block).map((it) => [it.request, it]));
    const number = height === start.height ? start.number : 0;
    for (const request of [...payments.keys()].sort()) {
      yield { ...payments.get(request)!, cursor: `${height}-${number}-${request}` };
    }
    const next = await Promise.all(due.map((head) => advance(head.blocks)));
    heads = [...heads.filter((head) => !due.includes(head)), ...next.flat()];
  }
  if (!hasEnded) throw trouble;
}
