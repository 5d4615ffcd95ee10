// Signing requests. Their JSON is what is sent; their binary form is what is hashed.

import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import type { Keys } from "../keys.ts";
import type { Hex, ReclaimForm } from "../types.ts";
import { blob, byte, digest, id32, join, raw32, varint } from "./codec.ts";

export type Action =
  | { transfer: { to: Hex; amount: number; memo?: string } }
  | { bridge: { open_address: { roster: number; refund_key: Hex; fast?: boolean } } }
  | { bridge: { withdraw: { script: Hex; amount: number; fee_max: number } } }
  | { bridge: { reclaim: { withdrawal: number; form: ReclaimForm } } };

/** Plain JSON, so it can be stored. However often it is sent, it lands once at most. */
export interface SignedRequest {
  account: Hex;
  nonce: number;
  fee: number;
  action: Action;
  /** Tells equal requests of two programs apart, if they pick the same nonce. 0 is none. */
  salt?: number;
  signature: Hex;
}

/** The account or script that an action pays, or null if it moves no coins. */
export function payeeOf(action: Action): Hex | null {
  if ("transfer" in action) return action.transfer.to.toLowerCase();
  return "withdraw" in action.bridge ? action.bridge.withdraw.script : null;
}

/** The least fee for a transfer with `memo`, where one with none costs `fee`. */
export function transferFee(fee: number, memo = ""): number {
  return fee + Math.ceil((fee * utf8ToBytes(memo).length) / 128);
}

function encode(action: Action): Uint8Array {
  if ("transfer" in action) {
    const { to, amount, memo = "" } = action.transfer;
    return join(byte(0), id32(to), varint(amount), blob(utf8ToBytes(memo)));
  }
  if ("open_address" in action.bridge) {
    const { roster, refund_key, fast } = action.bridge.open_address;
    return join(byte(1), byte(0), varint(roster), raw32(refund_key), byte(fast ? 1 : 0));
  }
  if ("withdraw" in action.bridge) {
    const { script, amount, fee_max } = action.bridge.withdraw;
    return join(byte(1), byte(1), blob(hex.decode(script)), varint(amount), varint(fee_max));
  }
  const { withdrawal, form } = action.bridge.reclaim;
  return join(byte(1), byte(2), varint(withdrawal), byte(["on_quay", "from_vault"].indexOf(form)));
}

export function requestId(request: Omit<SignedRequest, "signature">): Hex {
  const { account, nonce, fee, action, salt } = request;
  const fields = [id32(account), varint(nonce), varint(fee), encode(action)];
  if (salt) fields.push(varint(salt));
  return hex.encode(digest("quay/request", ...fields));
}

export function signRequest(
  keys: Keys,
  network: Hex,
  terms: { nonce: number; fee: number; action: Action; salt?: number },
): SignedRequest {
  const request = { account: keys.accountKey, ...terms };
  const namespace = utf8ToBytes("ferrybridge/quay/request");
  const message = join(blob(namespace), raw32(network), raw32(requestId(request)));
  return { ...request, signature: hex.encode(keys.signForQuay(message)) };
}

/**
 * The time in microseconds, which no earlier run can have counted up to. The clock shows only
 * milliseconds, so chance picks the rest. A program that is still running may count up to it later.
 */
export function firstNonce(): number {
  return Date.now() * 1000 + (new DataView(randomBytes(2).buffer).getUint16(0) % 1000);
}

export function newSalt(): number {
  return new DataView(randomBytes(4).buffer).getUint32(0) || 1;
}
