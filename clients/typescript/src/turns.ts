/** By key, what ends when the last work that is queued under it does. */
const queues = new Map<string, Promise<unknown>>();

/**
 * Starts `work` once all that began earlier under `key` has ended, well or not: in this program,
 * and in a browser in every tab of the site, since those share its storage.
 */
export function inTurn<T>(key: string, work: () => Promise<T>): Promise<T> {
  const locks = globalThis.navigator?.locks;
  if (locks) return locks.request(`ferrybridge/${key}`, work);
  const result = (queues.get(key) ?? Promise.resolve()).then(work);
  const leave = () => queues.get(key) === ended && queues.delete(key);
  const ended: Promise<unknown> = result.then(leave, leave);
  queues.set(key, ended);
  return result;
}
