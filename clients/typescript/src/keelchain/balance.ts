// A balance on Keelchain takes several calls, and payments and blocks can come between them.

import type { Addresses } from "../addresses.ts";
import type { Keelchain, Unspent } from "./client.ts";
import { outpointOf, total } from "./transactions.ts";

/** A wallet that is paid all the time never gives two equal readings. */
const READINGS_MAX = 5;

export interface Holdings {
  height: number;
  /** What is mined, and not being spent. */
  balance: number;
  /** What the mempool adds, change included. */
  arriving: number;
  /** False if the mempool couldn't be read, so that more may be arriving. */
  isWhole: boolean;
}

const free = (coins: Unspent[]) => coins.filter((it) => it.spender === null);

/** Reads again until the mempool and the tip were the same on both sides of the scan. */
export async function holdingsOf(keelchain: Keelchain, own: Addresses): Promise<Holdings> {
  // Anyone can flood a script's mempool past what a relay passes on, and that mustn't hide the rest.
  const waiting = () => own.unconfirmed().then(free, () => null);
  const listed = (coins: Unspent[] | null) => coins?.map(outpointOf).sort().join();
  for (let [before, readings] = [await waiting(), 1]; ; readings++) {
    const { height, unspents } = await own.scan();
    const after = await waiting();
    const isSteady = listed(before) === listed(after) && (await keelchain.height()) === height;
    if (isSteady || readings === READINGS_MAX) {
      const [balance, arriving] = [total(free(unspents)), total(after ?? [])];
      return { height, balance, arriving, isWhole: after !== null };
    }
    before = after;
  }
}
