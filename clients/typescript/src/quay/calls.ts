// Calls to several nodes that run side by side.

export type Ended<T> = { url: string; answer: T } | { url: string; error: unknown };

export class Calls<T> {
  readonly #running = new Map<string, { ended: Promise<Ended<T>>; hangUp: AbortController }>();

  /** How many have been started, and not yet returned by {@link next}. */
  get size(): number {
    return this.#running.size;
  }

  has(url: string): boolean {
    return this.#running.has(url);
  }

  start(url: string, patienceMs: number, call: (signal: AbortSignal) => Promise<T>): void {
    const hangUp = new AbortController();
    const late = () => hangUp.abort(new DOMException("it gave no answer in time", "TimeoutError"));
    const timer = setTimeout(late, patienceMs);
    const ended = (async () => ({ url, answer: await call(hangUp.signal) }))()
      .catch((error: unknown) => ({ url, error }))
      .finally(() => clearTimeout(timer));
    this.#running.set(url, { ended, hangUp });
  }

  /** The next call to end, or nothing if none does before the time `until`. */
  async next(until: number): Promise<Ended<T> | undefined> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const timeUp = new Promise<undefined>((resolve) => {
      if (until < Infinity) timer = setTimeout(() => resolve(undefined), until - Date.now());
    });
    const ended = await Promise.race([...this.#endings(), timeUp]);
    clearTimeout(timer);
    if (ended) this.#running.delete(ended.url);
    return ended;
  }

  /** Ends the calls that still run, and waits for that. */
  async hangUp(): Promise<void> {
    for (const { hangUp } of this.#running.values()) hangUp.abort();
    await Promise.all(this.#endings());
  }

  #endings(): Promise<Ended<T>>[] {
    return [...this.#running.values()].map(({ ended }) => ended);
  }
}
