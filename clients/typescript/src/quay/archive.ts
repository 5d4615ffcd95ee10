// The archive of finished crossings: a Merkle mountain range whose peaks are a row of Quay's state.

import { hex } from "@scure/base";
import type { Hex } from "../types.ts";
import { blob, digest, id32 } from "./codec.ts";

export interface Peaks {
  leaves: number;
  /** One for each bit that is set in `leaves`, largest first. */
  peaks: Hex[];
}

/** A finished crossing's key and final row, and the siblings on the way to its peak. */
export interface Archived {
  index: number;
  entry: { key: Hex; value: Hex };
  path: Hex[];
}

/** Whether the leaf is in the range. */
export function holds({ leaves, peaks }: Peaks, { index, entry, path }: Archived): boolean {
  if (!Number.isSafeInteger(index) || index < 0 || index >= leaves) return false;
  const height = (BigInt(index) ^ BigInt(leaves)).toString(2).length - 1;
  if (path.length !== height) return false;
  const larger = (BigInt(leaves) >> BigInt(height + 1)).toString(2).replaceAll("0", "").length;
  let node = digest("archive/leaf", blob(hex.decode(entry.key)), blob(hex.decode(entry.value)));
  for (const [level, sibling] of path.entries()) {
    const pair = [blob(node), id32(sibling)];
    const isRight = (BigInt(index) >> BigInt(level)) & 1n;
    node = digest("archive/node", ...(isRight ? pair.reverse() : pair));
  }
  return hex.encode(node) === peaks[larger];
}
