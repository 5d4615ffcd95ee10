// Payments that nodes turned down. Nothing proves a "no": a liar may have passed the request on, or
// may hold it until the user has tried again. So the next try takes over its nonce.

import { Kept, type Storage } from "../storage.ts";
import type { Hex } from "../types.ts";
import { payeeOf, type SignedRequest } from "./requests.ts";

/** A signed payment that could still land, or that may have. Several payees may share a nonce. */
interface Rejection {
  nonce: number;
  payee: Hex;
  isSpent?: true;
}

/** Each is kept until its nonce has a proven outcome, or until it is dismissed by name. */
export class Rejections {
  readonly #kept: Kept<Rejection[]>;

  constructor(storage: Storage, key: string) {
    this.#kept = new Kept(storage, key, []);
  }

  note({ nonce, action }: SignedRequest): void {
    const payee = payeeOf(action);
    if (payee !== null) this.#kept.set([...this.#without(nonce, payee), { nonce, payee }]);
  }

  /** A request with this nonce has a proven outcome, so no other with it can have landed. */
  settle(nonce: number): void {
    this.#kept.set(this.#kept.get().filter((it) => it.nonce !== nonce));
  }

  dismiss({ nonce, payee }: Rejection): void {
    this.#kept.set(this.#without(nonce, payee));
  }

  /** From now on it stands in the way of payments to its own payees, and of no others. */
  markSpent(nonce: number): void {
    this.#kept.set(
      this.#kept.get().map((it) => (it.nonce === nonce ? { ...it, isSpent: true } : it)),
    );
  }

  /**
   * The one whose nonce a payment takes over: one to the same payee, or else the oldest that may be
   * unspent. A payment among the `pending` may have taken it already.
   */
  toReplace(payee: Hex, pending: SignedRequest[]): Rejection | undefined {
    const kept = this.#kept.get();
    const takers = (it: Rejection) => pending.filter(({ nonce }) => nonce === it.nonce);
    const same = kept.filter((it) => it.payee === payee);
    return (
      same.find((it) => it.isSpent) ??
      same.find((it) => takers(it).every(({ action }) => payeeOf(action) !== payee)) ??
      kept.find((it) => !it.isSpent && takers(it).length === 0)
    );
  }

  #without(nonce: number, payee: Hex) {
    return this.#kept.get().filter((it) => it.nonce !== nonce || it.payee !== payee);
  }
}
