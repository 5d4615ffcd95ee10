import { asyncLoop } from "@noble/hashes/utils.js";

/** About one frame. */
const WORK_BETWEEN_PAUSES_MS = 16;

/** As `items.map`, but a page goes on drawing meanwhile, and a server on answering. */
export async function mapPaced<T, R>(items: T[], work: (item: T, at: number) => R): Promise<R[]> {
  const results: R[] = [];
  await asyncLoop(items.length, WORK_BETWEEN_PAUSES_MS, (at) => results.push(work(items[at]!, at)));
  return results;
}
