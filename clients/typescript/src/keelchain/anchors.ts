// The coins that make any two tries of a key exclude each other, though neither knows of the other:
// the same as in crates/roles/wallet/src/anchors.rs, which says why.

import { FerryError } from "../errors.ts";
import type { Hex } from "../types.ts";
import type { Keelchain, Unspent } from "./client.ts";
import { INPUTS_MAX } from "./transactions.ts";

/** Smaller coins are left alone, since a stranger could make a payment dear with them. */
export const ANCHOR_UNITS_MIN = 10_000;

/** The coins that a payment with a key must spend, or null while it must wait for a block. */
export async function anchorsOf(
  keelchain: Keelchain,
  script: Uint8Array,
  burialBlocks: number,
): Promise<Unspent[] | null> {
  const { height, tip, unspents } = await keelchain.scan([script], ANCHOR_UNITS_MIN);
  const blocks: Hex[] = [];
  for (let at = Math.max(0, height - burialBlocks + 2); at <= height; at++)
    blocks.push(await keelchain.blockHash(at));
  const recent = (await keelchain.activity(blocks, script)).filter(
    (it) => it.value >= ANCHOR_UNITS_MIN,
  );
  // A reorg may have come since the scan.
  if ((await keelchain.blockHash(height)) !== tip || unspents.some((it) => it.spender)) return null;
  const unburied = new Set(recent.filter((it) => !it.spender).map((it) => it.maker));
  const spent = recent.filter((it) => it.spender);
  if (unspents.length === 0)
    throw new FerryError(
      `a payment with a key needs a mined coin of ${ANCHOR_UNITS_MIN} units or more, and the wallet has none`,
    );
  if (unspents.length > INPUTS_MAX)
    throw new FerryError(
      `a payment with a key spends all of the wallet's coins, and only ${INPUTS_MAX} of its ` +
        `${unspents.length} fit. Pay the wallet's own address the most that it can first`,
    );
  const makers = [...unspents.map((it) => it.txid), ...spent.map((it) => it.maker)];
  const isRooted = makers.some((it) => !unburied.has(it));
  return isRooted && spent.every((it) => unburied.has(it.spender!)) ? unspents : null;
}
