// Proofs in the binary Merkle trie that holds both the state and each block's outcomes.

import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import { demand } from "../errors.ts";
import { mapPaced } from "../pacing.ts";
import type { Hex } from "../types.ts";
import { byte, digest, join, raw32, Reader, varint } from "./codec.ts";

export interface Proof {
  /** From the root down. */
  siblings: Hex[];
  /** For an absent key, the other key's leaf at which the way ends, if it ends at one. */
  other: { path: Hex; value_hash: Hex } | null;
}

/**
 * The tables whose rows lie together, by how many consecutive numbers. All of them matter, though
 * the client reads only one: a request's id is placed by the same rule, whatever its first byte.
 */
const NEIGHBOURS: Record<number, bigint> = {
  9: 128n,
  14: 1n,
  32: 128n,
  33: 2n ** 64n - 1n,
  35: 1n,
  39: 1n,
  50: 128n,
  51: 128n,
  81: 2n ** 64n - 1n,
  168: 128n,
  169: 128n,
  233: 2n ** 64n - 1n,
};

function neighbourhood(key: Uint8Array): Uint8Array | undefined {
  const [prefix = 0] = key;
  const run = NEIGHBOURS[prefix];
  try {
    return run ? join(byte(prefix), varint(new Reader(key.slice(1)).bigint() / run)) : undefined;
  } catch {
    // A key that doesn't go on with a number has no neighbours.
    return undefined;
  }
}

/** Where a key's leaf is, or would be. */
export function pathOf(key: Uint8Array): Uint8Array {
  const [path, near] = [sha256(key), neighbourhood(key)];
  if (near) path.set(digest("quay/neighbourhood", near).slice(0, 2));
  return path;
}

/** The top bit of a node tells a leaf from a branch. */
function node(left: Uint8Array, right: Uint8Array, isLeaf: boolean): Uint8Array {
  const hash = sha256(join(left, right));
  hash[0] = (hash[0]! & 0x7f) | (isLeaf ? 0x80 : 0);
  return hash;
}

function isRight(path: Uint8Array, depth: number): boolean {
  return (path[depth >> 3]! & (0x80 >> (depth & 7))) !== 0;
}

/** The root of the trie that has just these rows. */
export async function rootOf(rows: { key: Uint8Array; value: Uint8Array }[]): Promise<Hex> {
  const all = await mapPaced(rows, ({ key, value }) => {
    const path = pathOf(key);
    return { path, hash: node(path, sha256(value), true) };
  });
  const above = (leaves: typeof all, depth: number): Uint8Array => {
    if (leaves.length <= 1) return leaves[0]?.hash ?? new Uint8Array(32);
    demand(depth < 256, "a key is listed twice");
    const half = (side: boolean) => leaves.filter((it) => isRight(it.path, depth) === side);
    return node(above(half(false), depth + 1), above(half(true), depth + 1), false);
  };
  return hex.encode(above(all, 0));
}

/** Whether the trie under `root` has `value` for `key`, where null means no value. */
export function shows(proof: Proof, root: Hex, key: Uint8Array, value: Uint8Array | null): boolean {
  const path = pathOf(key);
  let below: Uint8Array = new Uint8Array(32);
  if (value !== null) {
    below = node(path, sha256(value), true);
  } else if (proof.other) {
    const otherPath = raw32(proof.other.path);
    if (hex.encode(otherPath) === hex.encode(path)) return false;
    below = node(otherPath, raw32(proof.other.value_hash), true);
  }
  if (proof.siblings.length > 256) return false;
  for (let depth = proof.siblings.length - 1; depth >= 0; depth--) {
    const sibling = raw32(proof.siblings[depth]!);
    below = isRight(path, depth) ? node(sibling, below, false) : node(below, sibling, false);
  }
  return hex.encode(below) === root;
}
