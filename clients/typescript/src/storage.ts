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
