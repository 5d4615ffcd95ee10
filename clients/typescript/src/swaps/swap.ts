// One side's view of one swap, its output on Keelchain, and the markers by which words alone find that.
// They are the same as in `crates/roles/wallet/src/swaps/`.

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { Script } from "@scure/btc-signer";
import { tapLeafHash } from "@scure/btc-signer/payment.js";
import { equalBytes, taprootTweakPubkey } from "@scure/btc-signer/utils.js";
import {
  branch,
  commitment,
  isPoint,
  TAPSCRIPT,
  taproot,
  unspendableKey,
} from "../keelchain/scripts.ts";
import { dustOf, type Output } from "../keelchain/transactions.ts";
import type { Keys } from "../keys.ts";
import { hashOfSecret } from "../locks.ts";
import type { Hex } from "../types.ts";
import { type Binding, encodeBinding, type SwapTerms } from "./terms.ts";

export const [FUNDERS_VOUT, CLAIMERS_VOUT] = [1, 2];
/** `OP_RETURN`, `OP_PUSHDATA1`, the data's length and the data. */
const RECORD_BYTES = 3 + 77;

/**
 * The claimer pays on Quay. `hasShown` is whether the funder may know its secret. The funder pays on
 * Keelchain. `hasAgreed` is false if a stranger may have made the swap up, and `secret` is from a claim.
 */
export type Side =
  { is: "claimer"; hasShown: boolean } | { is: "funder"; hasAgreed: boolean; secret: Hex | null };

export interface Swap extends Binding {
  lock: Hex;
  /** The hash of the claim's leaf. */
  claim: Hex;
  claimersMarker: Hex;
  refundKey: Hex;
  side: Side;
}

/** A transaction, as the Keelchain client gives it. */
export interface Spend {
  inputs: { txid: Uint8Array; index: number }[];
  outputs: { script: Uint8Array; amount: bigint }[];
}

export function secretOf(keys: Keys, binding: Binding): Hex {
  return keys.swapSecret(encodeBinding(binding));
}

/** Nobody can spend it, so a claimer can't pin a funding that waits. */
export function markerScript(key: Hex): Uint8Array {
  return taproot(unspendableKey("swap"), commitment("swap", hex.decode(key)));
}

export function claimLeaf(key: Hex, hash: Hex): Uint8Array {
  const [claimer, digest] = [hex.decode(key), hex.decode(hash)];
  return Script.encode([
    claimer,
    "CHECKSIGVERIFY",
    "SIZE",
    32,
    "EQUALVERIFY",
    "SHA256",
    digest,
    "EQUAL",
  ]);
}

export function refundLeaf({ refundKey, refundHeight }: Swap): Uint8Array {
  return Script.encode([
    hex.decode(refundKey),
    "CHECKSIGVERIFY",
    refundHeight,
    "CHECKLOCKTIMEVERIFY",
  ]);
}

export function swapOf(lock: Hex, hash: Hex, terms: SwapTerms, side: Side): Swap {
  const { claimKey, ...rest } = terms;
  const claim = hex.encode(tapLeafHash(claimLeaf(claimKey, hash)));
  return { ...rest, lock, claim, claimersMarker: hex.encode(markerScript(claimKey)), side };
}

/** The claimer's swap with these terms, whose `claimKey` is that of `keys`. */
export function claimersSwap(lock: Hex, terms: SwapTerms, keys: Keys): Swap {
  const hash = hashOfSecret(secretOf(keys, terms));
  return swapOf(lock, hash, terms, { is: "claimer", hasShown: false });
}

/** The script that the funding pays, and the control block of a spend by this side's leaf. */
export function outputOf(swap: Swap): { script: Uint8Array; controlBlock: Uint8Array } {
  const [claim, refund] = [hex.decode(swap.claim), tapLeafHash(refundLeaf(swap))];
  const [key, root] = [unspendableKey("swap"), branch(claim, refund)];
  const version = Uint8Array.of(TAPSCRIPT | taprootTweakPubkey(key, root)[1]);
  const sibling = swap.side.is === "claimer" ? refund : claim;
  return { script: taproot(key, root), controlBlock: concatBytes(version, key, sibling) };
}

function xor(one: Hex, other: Hex): Hex {
  const mask = hex.decode(other);
  return hex.encode(hex.decode(one).map((byte, at) => byte ^ mask[at]!));
}

/** What its funding pays, before any change. */
export function fundingOutputs(swap: Swap): Output[] {
  const digits = (value: number, bytes: number) => value.toString(16).padStart(2 * bytes, "0");
  const [height, depth] = [digits(swap.refundHeight, 4), digits(swap.confirmations, 1)];
  const record = swap.lock + xor(swap.claim, swap.refundKey) + height + swap.salt + depth;
  const markers = [markerScript(swap.refundKey), hex.decode(swap.claimersMarker)];
  return [
    { script: outputOf(swap).script, value: swap.amount },
    ...markers.map((script) => ({ script, value: dustOf(script) })),
    { script: Script.encode(["RETURN", hex.decode(record)]), value: 0 },
  ];
}

/** What a funding says of itself. `paths` is the claim's leaf hash XOR the refund key. */
function recordOf({ inputs: [first], outputs }: Spend) {
  if (!first || outputs[3]?.script.length !== RECORD_BYTES) return null;
  const part = (from: number, to: number) => hex.encode(outputs[3]!.script.slice(3 + from, 3 + to));
  const binding = {
    amount: Number(outputs[0]!.amount),
    refundHeight: parseInt(part(64, 68), 16),
    confirmations: parseInt(part(76, 77), 16),
    coin: `${hex.encode(first.txid)}:${first.index}`,
    salt: part(68, 76),
  };
  return { lock: part(0, 32), paths: part(32, 64), binding };
}

/** Whether `spend` is a funding of it that both sides would find. It may name another lock. */
export function isFundedBy(swap: Swap, spend: Spend): boolean {
  const record = recordOf(spend);
  if (record?.binding.coin !== swap.coin) return false;
  return fundingOutputs({ ...swap, lock: record.lock }).every(({ script, value }, at) => {
    const paid = spend.outputs[at]!;
    return equalBytes(paid.script, script) && paid.amount === BigInt(value);
  });
}

/** The swap that `funding` is of, if `refundKey` can take it back. */
export function swapToRefund(funding: Spend, refundKey: Hex): Swap | null {
  const record = recordOf(funding);
  if (!record) return null;
  const swap: Swap = {
    ...record.binding,
    lock: record.lock,
    claim: xor(record.paths, refundKey),
    claimersMarker: hex.encode(funding.outputs[CLAIMERS_VOUT]!.script),
    refundKey,
    side: { is: "funder", hasAgreed: true, secret: null },
  };
  return isFundedBy(swap, funding) ? swap : null;
}

/** The swap that `funding` is of, if the wallet of `keys` made its terms. */
export function swapToClaim(funding: Spend, keys: Keys): Swap | null {
  const record = recordOf(funding);
  if (!record) return null;
  const terms = { ...record.binding, claimKey: keys.refundKey, refundKey: "" };
  const swap = claimersSwap(record.lock, terms, keys);
  swap.refundKey = xor(record.paths, swap.claim);
  return isPoint(hex.decode(swap.refundKey)) && isFundedBy(swap, funding) ? swap : null;
}
