// Reads the markers of payments that release 2212981f made with a key, as `markers.rs` does in Rust.
// A marker is an unspendable second output whose script is derived from the key. No new payment gets
// one, but storage may still hold a marked payment that is not buried. Another copy of the wallet may
// have paid the same key, and only the marker shows that.

import { hex } from "@scure/base";
import type { Hex } from "../types.ts";
import type { Keelchain } from "./client.ts";

/** The least that nodes relay to a P2WSH output. */
const MARKER_UNITS = 330;

/** The outputs that come between a payment and its change. */
export function markerOutputs(marker?: Hex): { script: Uint8Array; value: number }[] {
  return marker ? [{ script: hex.decode(marker), value: MARKER_UNITS }] : [];
}

/** The marker among a transaction's outputs. */
export function markerIn([, second]: { script: Uint8Array; amount: bigint }[]): Hex | undefined {
  const script = second?.amount === BigInt(MARKER_UNITS) ? hex.encode(second.script) : "";
  return /^0020.{64}$/.test(script) ? script : undefined;
}

/**
 * The txid of the first transaction, in a block or the mempool, that has `marker` and spends a coin of
 * the wallet's `own`. Anyone can pay a marker, so the rest count for nothing. A payment counts before any
 * cancellation, which may be of another try.
 */
export async function findMarked(
  keelchain: Keelchain,
  own: { has(script: Uint8Array): boolean },
  marker: Hex,
): Promise<Hex | null> {
  // The mempool is read first, so that one which is mined meanwhile is not missed by both.
  const waiting = await keelchain.unconfirmed([hex.decode(marker)]);
  const { unspents } = await keelchain.scan([hex.decode(marker)]);
  let cancellation: Hex | null = null;
  for (const { txid } of [...unspents, ...waiting].filter((it) => it.vout === 1)) {
    const { inputs, outputs } = await keelchain.transaction(txid);
    const [coin, first] = [inputs[0]!, outputs[0]!];
    if (coin.txid.every((byte: number) => byte === 0)) continue;
    const spent = (await keelchain.transaction(hex.encode(coin.txid))).outputs[coin.index];
    if (!spent || !own.has(spent.script)) continue;
    if (!own.has(first.script)) return txid;
    cancellation ??= txid;
  }
  return cancellation;
}
