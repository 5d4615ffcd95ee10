// A taker's calls to a maker. Nothing that it says is believed: each side checks both ledgers.

import * as v from "valibot";
import { jsonOf } from "../answers.ts";
import { FerryError } from "../errors.ts";
import { hash, whole } from "../keelchain/rpc.ts";
import type { Hex } from "../types.ts";

const PATIENCE_MS = 60_000;
const ANSWER_BYTES_MAX = 4_096;

/** `in` pays on Keelchain and is paid on Quay, and `out` goes the other way. */
export type SwapDirection = "in" | "out";

const QUOTE = v.object({
  receives: whole,
  account: hash,
  key: hash,
  confirmations: whole,
  coin: v.nullable(v.pipe(v.string(), v.regex(/^[0-9a-f]{64}:\d{1,9}$/))),
});
const LOCKED = v.object({ lock: hash });

export class Maker {
  constructor(private readonly url: string) {}

  quote(direction: SwapDirection, amount: number) {
    return this.#call("quotes", { direction, amount }, QUOTE);
  }

  /** Has it lock for a swap in. */
  async lock(deal: { amount: number; receives: number; account: Hex; key: Hex; coin: string }) {
    return (await this.#call("locks", deal, LOCKED)).lock;
  }

  /** Has it fund a swap out. Asking twice is safe. */
  async fund(lock: Hex): Promise<void> {
    await this.#call("fundings", { lock }, LOCKED);
  }

  async #call<S extends v.GenericSchema>(path: string, body: unknown, shape: S) {
    const response = await fetch(`${this.url.replace(/\/+$/, "")}/v1/${path}`, {
      method: "POST",
      headers: { "content-type": "application/json" },
      body: JSON.stringify(body),
      signal: AbortSignal.timeout(PATIENCE_MS),
    }).catch((cause) => Promise.reject(new FerryError("can't reach the maker", { cause })));
    const answer = await jsonOf(response, ANSWER_BYTES_MAX).catch(() => null);
    // Quoting shows control characters.
    if (!response.ok)
      throw new FerryError(`the maker says ${JSON.stringify(answer?.message ?? response.status)}`);
    const parsed = v.safeParse(shape, answer);
    if (!parsed.success) throw new FerryError("that is no maker");
    return parsed.output;
  }
}
