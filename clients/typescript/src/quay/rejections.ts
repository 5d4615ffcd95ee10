// Payments that nodes turned down. Nothing proves a "no": a liar may have passed the request on, or
// may hold it until the user has tried again. So the next try takes over its nonce.

import { Kept, type Storage } from "../storage.ts";
import type { Hex } from "../types.ts";
import { type Action, payeeOf, type SignedRequest } from "./requests.ts";

/** Each `send` or `withdraw` takes one away, so only as many build up as are sent at once. */
const KEPT_MAX = 1_024;

export class Rejections {
  readonly #kept: Kept<{ nonce: number; payee: Hex; isSpent?: true }[]>;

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

  /** From now on it stands in the way of payments to its own payee, and of no others. */
  markSpent(nonce: number): void {
    this.#kept.set(
      this.#kept.get().map((it) => (it.nonce === nonce ? { ...it, isSpent: true } : it)),
    );
  }

  /** That of a request to the same payee, or else the oldest that may be unspent. */
  nonceFor(action: Action): number | undefined {
    const kept = this.#kept.get();
    const same = kept.filter(({ payee }) => payee === payeeOf(action));
    return (same.find((it) => it.isSpent) ?? same[0] ?? kept.find((it) => !it.isSpent))?.nonce;
  }

  #without(nonce: number) {
    return this.#kept.get().filter((it) => it.nonce !== nonce);
  }
}
