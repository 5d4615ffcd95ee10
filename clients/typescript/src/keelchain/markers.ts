// Keelchain's record of a payment's key: the same as in crates/roles/wallet/src/markers.rs.
// Every version of a keyed payment, and its cancellation, has a marker as its second output. Nobody
// can spend that, so a scan finds it for good.

import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import { OutScript, Script } from "@scure/btc-signer";
import { equalBytes } from "@scure/btc-signer/utils.js";
import type { Hex } from "../types.ts";
import type { Keelchain, Unspent } from "./client.ts";
import { outpointOf } from "./transactions.ts";

/** The least that nodes relay to a P2WSH output. */
const MARKER_UNITS = 330;

/** The script that marks the key with this `digest` as used by the wallet of `refundKey`. */
export function markerOf(refundKey: Hex, digest: Hex): Hex {
  const unspendable = Script.encode(["RETURN", hex.decode(refundKey), hex.decode(digest)]);
  return hex.encode(OutScript.encode({ type: "wsh", hash: sha256(unspendable) }));
}

/** The outputs that come between a payment and its change. */
export function markerOutputs(marker?: Hex): { script: Uint8Array; value: number }[] {
  return marker ? [{ script: hex.decode(marker), value: MARKER_UNITS }] : [];
}

/** The marker among a transaction's outputs. */
export function markerIn([, second]: { script: Uint8Array; amount: bigint }[]): Hex | undefined {
  const script = second?.amount === BigInt(MARKER_UNITS) ? hex.encode(second.script) : "";
  return /^0020.{64}$/.test(script) ? script : undefined;
}

export interface Marked {
  txid: Hex;
  /** The script and the amount of its first output. */
  payee: Hex;
  amount: number;
  confirmations: number;
}

/**
 * The first transaction, in a block or the mempool, that has `marker` and spends a coin of the `own`
 * script. Anyone can pay a marker, so the rest count for nothing. A payment counts before any
 * cancellation, which may be of another try.
 */
export async function findMarked(
  keelchain: Keelchain,
  own: Uint8Array,
  marker: Hex,
): Promise<Marked | null> {
  // The mempool is read first, so that one which is mined meanwhile is not missed by both.
  const waiting = await keelchain.unconfirmed([hex.decode(marker)]);
  const { unspents } = await keelchain.scan([hex.decode(marker)]);
  let cancellation: Marked | null = null;
  for (const { txid } of [...unspents.sort(byAge), ...waiting].filter((it) => it.vout === 1)) {
    const { inputs, outputs, confirmations } = await keelchain.transaction(txid);
    const [coin, first] = [inputs[0]!, outputs[0]!];
    if (coin.txid.every((byte: number) => byte === 0)) continue;
    const spent = (await keelchain.transaction(hex.encode(coin.txid))).outputs[coin.index];
    if (!spent || !equalBytes(spent.script, own)) continue;
    const [payee, amount] = [hex.encode(first.script), Number(first.amount)];
    const found = { txid, payee, amount, confirmations: confirmations ?? 0 };
    if (!equalBytes(first.script, own)) return found;
    cancellation ??= found;
  }
  return cancellation;
}

/** Puts mined outputs oldest first, in the order that `ferry wallet` has too. */
export function byAge(one: Unspent, other: Unspent): number {
  return (
    one.height! - other.height! ||
    other.value - one.value ||
    (outpointOf(one) < outpointOf(other) ? -1 : 1)
  );
}
