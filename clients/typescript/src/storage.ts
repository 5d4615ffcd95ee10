/** Where a client keeps what it has learned. A browser's `localStorage` is one. It gets no keys. */
export interface Storage {
  getItem(key: string): string | null;
  setItem(key: string, value: string): void;
}

export function memoryStorage(): Storage {
  const items = new Map<string, string>();
  return { getItem: (key) => items.get(key) ?? null, setItem: (key, it) => items.set(key, it) };
}

/** One stored value, in JSON. */
export class Kept<T> {
  constructor(
    private readonly storage: Storage,
    private readonly key: string,
    private readonly initial: T,
  ) {}

  get(): T {
    const text = this.storage.getItem(`ferrybridge/${this.key}`);
    return text === null ? this.initial : JSON.parse(text);
  }

  set(value: T): void {
    this.storage.setItem(`ferrybridge/${this.key}`, JSON.stringify(value));
  }
}

/** By storage, the writes that {@link writeLater} has put off. */
const putOff = new WeakMap<Storage, Set<() => void>>();

/** Calls `write` once the code that is running, and all that awaits it, has had its turn. */
export function writeLater(storage: Storage, write: () => void): void {
  putOff.set(storage, (putOff.get(storage) ?? new Set()).add(write));
  setTimeout(() => flush(storage));
}

/** Makes those writes now. */
export function flush(storage: Storage): void {
  const writes = putOff.get(storage) ?? [];
  putOff.delete(storage);
  for (const write of writes) {
    try {
      write();
    } catch {
      // No call is left to hear of it, and a crash could have lost this write just the same.
    }
  }
}
