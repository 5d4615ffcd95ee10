// Signing requests. Their JSON is what is sent; their binary form is what is hashed.

import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { type DepositTerms, encodeChoices, withDefaults } from "../deposit-terms.ts";
import type { Keys } from "../keys.ts";
import type { FeeCapPercent, Hex, ReclaimForm } from "../types.ts";
import { blob, byte, digest, id32, join, raw32, varint } from "./codec.ts";

export type Action =
  | { transfer: { to: Hex; amount: number; memo?: string } }
  | { bridge: { open_address: { roster: number; refund_key: Hex; fast?: boolean } } }
  | { bridge: { open_address_with: Opening } }
  | { bridge: { withdraw: WithdrawalTerms } }
  | { bridge: { withdraw_without_deadline: WithdrawalTerms } }
  | { bridge: { reclaim: { withdrawal: number; form: ReclaimForm } } }
  | { bridge: { cancel: { withdrawal: number } } }
  | { keyed: { key: Hex; action: Action } }
  | { close_key: { key: Hex } }
  | { close_invoice: { code: string } };

interface Opening {
  account: Hex;
  roster: number;
  refund_key: Hex;
  fast?: boolean;
  fee_cap_percent?: FeeCapPercent;
}

/** The action that makes Quay look out for the address with these terms. */
export function openingOf(roster: number, terms: DepositTerms): Action {
  const { fast, feeCapPercent: fee_cap_percent } = withDefaults(terms);
  const { accountKey: account, refundKey: refund_key } = terms;
  return { bridge: { open_address_with: { account, roster, refund_key, fast, fee_cap_percent } } };
}

interface WithdrawalTerms {
  script: Hex;
  amount: number;
  fee_max: number;
}

/** The terms of an action that asks for a withdrawal, of either kind. */
export function withdrawalIn(action: Action): WithdrawalTerms | null {
  if ("keyed" in action) return withdrawalIn(action.keyed.action);
  if (!("bridge" in action)) return null;
  if ("withdraw" in action.bridge) return action.bridge.withdraw;
  return "withdraw_without_deadline" in action.bridge
    ? action.bridge.withdraw_without_deadline
    : null;
}

/** Plain JSON, so it can be stored. However often it is sent, it lands once at most. */
export interface SignedRequest {
  account: Hex;
  nonce: number;
  /** Seconds of Unix time. Only a block that is dated earlier may hold the request. */
  expiry_s: number;
  fee: number;
  action: Action;
  signature: Hex;
  /** The key that signed it, if that is not the account's id. */
  key?: Hex;
}

/** A request as the API takes it. */
export function bodyOf({ key, signature, ...terms }: SignedRequest): object {
  return { ...terms, signature: key ? [{ key, signature }] : signature };
}

/** How long a request lives unless its signer says otherwise. */
export const USUAL_LIFETIME_S = 120;

/** The account or script that an action pays, or null if it moves no coins. */
export function payeeOf(action: Action): Hex | null {
  if ("keyed" in action) return payeeOf(action.keyed.action);
  if ("transfer" in action) return action.transfer.to.toLowerCase();
  return withdrawalIn(action)?.script ?? null;
}

/** A free opening of an address leaves no trace in its account. */
export function spendsNonce({ fee, action }: SignedRequest): boolean {
  if (fee > 0 || !("bridge" in action)) return true;
  return !("open_address" in action.bridge || "open_address_with" in action.bridge);
}

/** The least fee for a transfer with `memo`, where one with none costs `fee`. */
export function transferFee(fee: number, memo = ""): number {
  return fee + Math.ceil((fee * utf8ToBytes(memo).length) / 128);
}

/** The least fee for an action. Quay keeps a payment's key for good, and charges `fee` again for that. */
export function feeFor(action: Action, fee: number): number {
  if ("keyed" in action) return feeFor(action.keyed.action, fee) + fee;
  if ("close_key" in action) return 2 * fee;
  if ("close_invoice" in action) return transferFee(fee, action.close_invoice.code);
  if ("transfer" in action) return transferFee(fee, action.transfer.memo);
  return withdrawalIn(action) ? fee : 0;
}

function encode(action: Action): Uint8Array {
  if ("keyed" in action) return join(byte(4), id32(action.keyed.key), encode(action.keyed.action));
  if ("close_key" in action) return join(byte(5), id32(action.close_key.key));
  if ("close_invoice" in action) return join(byte(6), blob(utf8ToBytes(action.close_invoice.code)));
  if ("transfer" in action) {
    const { to, amount, memo = "" } = action.transfer;
    return join(byte(0), id32(to), varint(amount), blob(utf8ToBytes(memo)));
  }
  if ("open_address" in action.bridge) {
    const { roster, refund_key, fast } = action.bridge.open_address;
    return join(byte(1), byte(0), varint(roster), raw32(refund_key), byte(fast ? 1 : 0));
  }
  if ("open_address_with" in action.bridge) {
    const { account, roster, refund_key, fast, fee_cap_percent } = action.bridge.open_address_with;
    const choices = encodeChoices({ fast, feeCapPercent: fee_cap_percent });
    return join(byte(1), byte(37), id32(account), varint(roster), raw32(refund_key), choices);
  }
  if ("reclaim" in action.bridge) {
    const { withdrawal, form } = action.bridge.reclaim;
    return join(
      byte(1),
      byte(2),
      varint(withdrawal),
      byte(["on_quay", "from_vault"].indexOf(form)),
    );
  }
  if ("cancel" in action.bridge) {
    return join(byte(1), byte(29), varint(action.bridge.cancel.withdrawal));
  }
  const { script, amount, fee_max } = withdrawalIn(action)!;
  const kind = "withdraw" in action.bridge ? 1 : 26;
  return join(byte(1), byte(kind), blob(hex.decode(script)), varint(amount), varint(fee_max));
}

export function requestId(request: Omit<SignedRequest, "signature"> & { salt?: number }): Hex {
  const { account, nonce, expiry_s, fee, action, salt } = request;
  const [slot, terms] = [join(id32(account), varint(nonce)), join(varint(fee), encode(action))];
  if (expiry_s) return hex.encode(digest("quay/request/2", slot, varint(expiry_s), terms));
  // No node takes a request with no expiry, but histories hold those that landed when they did.
  return hex.encode(digest("quay/request", slot, terms, ...(salt ? [varint(salt)] : [])));
}

export function signRequest(
  keys: Keys,
  network: Hex,
  terms: { nonce: number; expiry_s: number; fee: number; action: Action },
): SignedRequest {
  const request = { account: keys.accountKey, ...terms };
  const namespace = utf8ToBytes("ferrybridge/quay/request");
  const message = join(blob(namespace), raw32(network), raw32(requestId(request)));
  const signed = { ...request, signature: hex.encode(keys.signForQuay(message)) };
  return keys.publicKey === keys.accountKey ? signed : { ...signed, key: keys.publicKey };
}

/** Random, so that programs that share a key all but never meet, with room to count up. */
export function firstNonce(): number {
  return Number(new DataView(randomBytes(8).buffer).getBigUint64(0) >> 12n);
}
