// Payments that nodes turned down. Nothing proves a "no" before a request expires: a liar may hold it
// until the user has tried again. So a try within that time takes over its nonce.

import { Kept, type Storage } from "../storage.ts";
import type { Hex } from "../types.ts";
import { type Action, payeeOf, requestId, withdrawalIn, type SignedRequest } from "./requests.ts";

/** A signed payment that could still land, or that may have. Several may share a nonce. */
interface Rejection {
  /** Storage of an older client has none. */
  id?: Hex;
  nonce: number;
  expiry_s?: number;
  payee: Hex;
  terms: string;
  isSpent?: true;
}

/** What tells one payment to a payee from another. Fees may differ from one try to the next. */
function termsOf(action: Action): string {
  if ("transfer" in action) return `${action.transfer.amount} ${action.transfer.memo ?? ""}`;
  if ("lock" in action)
    return `${action.lock.amount} ${action.lock.hash} ${action.lock.memo ?? ""}`;
  return `${withdrawalIn(action)?.amount ?? ""}`;
}

/** Each is kept until it or its nonce has a proven ending, or until it is dismissed by name. */
export class Rejections {
  readonly #kept: Kept<Rejection[]>;

  constructor(storage: Storage, key: string) {
    this.#kept = new Kept(storage, key, []);
  }

  note(request: SignedRequest): void {
    const [{ nonce, expiry_s, action }, id] = [request, requestId(request)];
    const [payee, terms, kept] = [payeeOf(action), termsOf(action), this.#kept.get()];
    if (payee !== null && !kept.some((it) => it.id === id))
      this.#kept.set([...kept, { id, nonce, expiry_s, payee, terms }]);
  }

  /** The ids of those that {@link dismiss} would forget, unless any of those is unknown. */
  idsOf({ nonce, payee }: Pick<Rejection, "nonce" | "payee">): Hex[] {
    const all = this.#kept.get().filter((it) => it.nonce === nonce && it.payee === payee);
    return all.every((it) => it.id) ? all.map((it) => it.id!) : [];
  }

  /** Those with this nonce and this expiry are proven never to have been executed. */
  expire({ nonce, expiry_s }: Pick<Rejection, "nonce" | "expiry_s">): void {
    this.#kept.set(this.#kept.get().filter((it) => it.nonce !== nonce || it.expiry_s !== expiry_s));
  }

  /** Whatever takes over a nonce must live this long, or the account could forget it too soon. */
  latestExpiry(nonce: number): number {
    const rivals = this.#kept.get().filter((it) => it.nonce === nonce);
    return Math.max(0, ...rivals.map((it) => it.expiry_s ?? 0));
  }

  /** A request with this nonce has a proven outcome, so no other with it can have landed. */
  settle(nonce: number): void {
    this.#kept.set(this.#kept.get().filter((it) => it.nonce !== nonce));
  }

  dismiss({ nonce, payee }: Pick<Rejection, "nonce" | "payee">): void {
    this.#kept.set(this.#kept.get().filter((it) => it.nonce !== nonce || it.payee !== payee));
  }

  /** From now on it stands in the way of payments to its own payees, and of no others. */
  markSpent(nonce: number): void {
    this.#kept.set(
      this.#kept.get().map((it) => (it.nonce === nonce ? { ...it, isSpent: true } : it)),
    );
  }

  /**
   * The one that a payment must reckon with: an equal one, or else one to the same payee, or else the
   * oldest that may be unspent. A payment among the `pending` may have taken its nonce already.
   *
   * The payment takes over that nonce, unless it `mustWait` for that one to end. It must if it could
   * as well stand for another, or if it has a key, since the wallet keeps no record of those.
   */
  inTheWayOf(
    action: Action,
    pending: SignedRequest[],
  ): { earlier?: Rejection; mustWait?: boolean } {
    const [payee, terms, kept] = [payeeOf(action), termsOf(action), this.#kept.get()];
    const takers = (it: Rejection) => pending.filter(({ nonce }) => nonce === it.nonce);
    const same = kept.filter((it) => it.payee === payee);
    if ("keyed" in action) return { earlier: same[0], mustWait: true };
    const isToPayee = (it: SignedRequest) => payeeOf(it.action) === payee;
    const isEqual = (it: SignedRequest) => isToPayee(it) && termsOf(it.action) === terms;
    const earlier =
      same.find((it) => it.isSpent) ??
      same.find((it) => it.terms === terms && !takers(it).some(isEqual));
    if (earlier) return { earlier };
    const free = same.filter((it) => !takers(it).some(isToPayee));
    return {
      earlier: free[0] ?? kept.find((it) => !it.isSpent && takers(it).length === 0),
      mustWait: free.some((it) => it.nonce !== free[0]!.nonce),
    };
  }
}
