// The requests that were sent, each until somebody has been given its outcome.

import { Kept, type Storage, writeLater } from "../storage.ts";
import type { Hex } from "../types.ts";
import type { SignedRequest } from "./requests.ts";

/** By storage, the signatures of the requests whose outcomes are on their way to their callers. */
const handedOver = new WeakMap<Storage, Set<Hex>>();

export class Pending {
  readonly #kept: Kept<SignedRequest[]>;
  readonly #handedOver: Set<Hex>;

  constructor(
    private readonly storage: Storage,
    key: string,
  ) {
    this.#kept = new Kept(storage, key, []);
    this.#handedOver = handedOver.get(storage) ?? new Set();
    handedOver.set(storage, this.#handedOver);
  }

  get all(): SignedRequest[] {
    return this.#kept.get().filter((it) => !this.#handedOver.has(it.signature));
  }

  add(request: SignedRequest): void {
    this.#kept.set([...this.#allBut(request), request]);
    this.#handedOver.delete(request.signature);
  }

  erase(request: SignedRequest): void {
    this.#kept.set(this.#allBut(request));
    this.#handedOver.delete(request.signature);
  }

  /**
   * Erases it once its caller has heard the outcome. A program that is killed before that must find it
   * again, or it would look like a payment that was never signed.
   */
  handOver(request: SignedRequest): void {
    this.#handedOver.add(request.signature);
    writeLater(this.storage, () => this.#handedOver.has(request.signature) && this.erase(request));
  }

  #allBut({ signature }: SignedRequest): SignedRequest[] {
    return this.#kept.get().filter((it) => it.signature !== signature);
  }
}
