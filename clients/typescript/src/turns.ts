/** By key, what ends when the last work that is queued under it does. */
const queues = new Map<string, Promise<unknown>>();

/** Starts `work` once all that this program began earlier under `key` has ended, well or not. */
export function inTurn<T>(key: string, work: () => Promise<T>): Promise<T> {
  const result = (queues.get(key) ?? Promise.resolve()).then(work);
  const leave = () => queues.get(key) === ended && queues.delete(key);
  const ended: Promise<unknown> = result.then(leave, leave);
  queues.set(key, ended);
  return result;
}
