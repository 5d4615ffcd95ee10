// Payments that nodes turned down. Nothing proves a "no": a liar may have passed the request on, or
// may hold it until the user has tried again. So the next try takes over its nonce.

import { Kept, type Storage } from "../storage.ts";
import type { Hex } from "../types.ts";
import { type Action, payeeOf, type SignedRequest } from "./requests.ts";

/** Each `send` or `withdraw` takes one away, so only as many build up as are sent at once. */
const KEPT_MAX = 1_024;

export class Rejections {
  readonly #kept: Kept<{ nonce: number; payee: Hex }[]>;

  constructor(storage: Storage, key: string) {
    this.#kept = new Kept(storage, key, []);
  }

  note({ nonce, action }: SignedRequest): void {
    const payee = payeeOf(action);
    if (payee !== null)
      this.#kept.set([...this.#without(nonce), { nonce, payee }].slice(-KEPT_MAX));
  }

  forget(nonce: number): void {
    this.#kept.set(this.#without(nonce));
  }

  /** That of a request to the same payee, or else the oldest. */
  nonceFor(action: Action): number | undefined {
    const kept = this.#kept.get();
    return (kept.find(({ payee }) => payee === payeeOf(action)) ?? kept[0])?.nonce;
  }

  #without(nonce: number) {
    return this.#kept.get().filter((it) => it.nonce !== nonce);
  }
}
