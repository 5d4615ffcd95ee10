// When Keelchain's blocks were mined, so that both ledgers' activity can be put in one order.

import type { Keelchain } from "@ferrybridge/client";

/** Reads each height's time once. A reorg moves a time by minutes, which an order can bear. */
export class BlockTimes {
  readonly #timesMs = new Map<number, number>();

  constructor(private readonly keelchain: Keelchain) {}

  /** The times of all heights read so far, and of these. */
  async including(heights: number[]): Promise<ReadonlyMap<number, number>> {
    for (const height of heights) {
      if (this.#timesMs.has(height)) continue;
      const hash = await this.keelchain.call("getblockhash", [height]);
      const { time } = await this.keelchain.call<{ time: number }>("getblockheader", [hash, true]);
      this.#timesMs.set(height, 1_000 * time);
    }
    return this.#timesMs;
  }
}
