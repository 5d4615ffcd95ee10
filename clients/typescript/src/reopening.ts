// Quay's table of addresses is bounded, so a flood of openings can evict one before it is paid.

import { hex } from "@scure/base";
import type { DepositTerms } from "./deposit-terms.ts";
import { outpointOf } from "./keelchain/transactions.ts";
import type { News } from "./news.ts";
import * as rows from "./quay/rows.ts";
import type { Reader } from "./reader.ts";

/** One of the user's addresses. */
export interface OwnAddress {
  roster: number;
  terms: DepositTerms;
  script: Uint8Array;
}

/**
 * Those of the user's `addresses` that are closed, and have a payment that Quay lacks and could still
 * sweep. They must be in the order of their rosters.
 */
export async function addressesToReopen(
  { keelchain, params, quay }: Reader,
  addresses: OwnAddress[],
): Promise<OwnAddress[]> {
  const { height, unspents } = await keelchain.scan(addresses.map(({ script }) => script));
  const inTime = unspents.filter((it) => height - it.height! < params.refund_blocks);
  const newest = new Map(inTime.sort((a, b) => a.height! - b.height!).map((it) => [it.script, it]));
  const closed = [];
  for (const coin of newest.values()) {
    // Rosters with the same members give one address.
    const paid = addresses.filter(({ script }) => hex.encode(script) === coin.script);
    const signs: rows.Row<unknown>[] = [
      rows.deposit(outpointOf(coin)),
      ...paid.map(({ roster, terms }) => rows.openAddress(roster, terms)),
    ];
    const found = await Promise.all(signs.map((row) => quay.get(row)));
    if (found.every((it) => it === null)) closed.push(paid.at(-1)!);
  }
  return closed;
}

/** Calls `reopen` whenever the news could mean that a closed address was paid, and never twice at once. */
export class Reopener {
  #isDue = false;
  #isBusy = false;
  #tip?: number;

  constructor(private readonly reopen: () => Promise<void>) {}

  hear(news: News): void {
    if (news.kind === "bridge" || news.kind === "coins") this.#isDue = true;
    // With no news of coins, any block may hold such a payment.
    if (news.kind === "head" && news.coins_height === null && news.keelchain_height !== this.#tip)
      [this.#isDue, this.#tip] = [true, news.keelchain_height];
    if (!this.#isDue || this.#isBusy) return;
    [this.#isDue, this.#isBusy] = [false, true];
    void this.reopen()
      .catch(() => (this.#isDue = true))
      .finally(() => (this.#isBusy = false));
  }
}
