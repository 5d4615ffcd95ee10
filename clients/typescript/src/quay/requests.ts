// Signing requests. Their JSON is what is sent; their binary form is what is hashed.

import { ed25519 } from "@noble/curves/ed25519.js";
import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { type DepositTerms, encodeChoices, withDefaults } from "../deposit-terms.ts";
import type { Keys } from "../keys.ts";
import type { FeeCapPercent, Hex, ReclaimForm } from "../types.ts";
import { blob, byte, digest, id32, join, raw32, text, varint } from "./codec.ts";
import { encodePolicy, type Policy } from "./policy.ts";

export type Action =
  | { transfer: PaymentTerms }
  | { bridge: { open_address: { roster: number; refund_key: Hex; fast?: boolean } } }
  | { bridge: { open_address_with: Opening } }
  | { bridge: { withdraw: WithdrawalTerms } }
  | { bridge: { withdraw_without_deadline: WithdrawalTerms } }
  | { bridge: { reclaim: { withdrawal: number; form: ReclaimForm } } }
  | { bridge: { cancel: { withdrawal: number } } }
  | { keyed: { key: Hex; action: Action } }
  | { close_key: { key: Hex } }
  | { close_invoice: { code: string } }
  | { set_policy: Policy }
  | { pay_many: { payments: PaymentTerms[] } }
  | { lock: LockTerms }
  | { unlock: { lock: Hex; secret: Hex } }
  | { decline: { lock: Hex } };

interface PaymentTerms {
  to: Hex;
  amount: number;
  memo?: string;
}

/** When a lock starts to return: in seconds of Unix time, or once Quay has seen this Keelchain block. */
export type Timeout = { time_s: number } | { keelchain_height: number };

interface LockTerms extends PaymentTerms {
  hash: Hex;
  timeout: Timeout;
}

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

/** All of a request but its signatures. */
export interface RequestTerms {
  account: Hex;
  nonce: number;
  /** Seconds of Unix time. Only a block that is dated earlier may hold the request. */
  expiry_s: number;
  fee: number;
  action: Action;
}

export interface KeySignature {
  key: Hex;
  signature: Hex;
}

/** A request that several owners have signed, in ascending order of key. */
export interface CosignedRequest extends RequestTerms {
  signature: KeySignature[];
  key?: undefined;
}

/** Plain JSON, so it can be stored. However often it is sent, it lands once at most. */
export interface SignedRequest extends RequestTerms {
  signature: Hex;
  /** The key that signed it, if that is not the account's id. */
  key?: Hex;
}

/** A request as the API takes it. */
export function bodyOf({ key, signature, ...terms }: SignedRequest | CosignedRequest): object {
  return { ...terms, signature: key ? [{ key, signature }] : signature };
}

/** How long a request lives unless its signer says otherwise. */
export const USUAL_LIFETIME_S = 120;

/** The account or script that an action pays, or null if it moves no coins. Many payees have one digest. */
export function payeeOf(action: Action): Hex | null {
  if ("keyed" in action) return payeeOf(action.keyed.action);
  if ("transfer" in action) return action.transfer.to.toLowerCase();
  if ("lock" in action) return action.lock.to.toLowerCase();
  if ("pay_many" in action) return hex.encode(paymentTermsOf(action)[0]);
  return withdrawalIn(action)?.script ?? null;
}

/** What makes two payments the same one: a digest of whom they pay, and the amount. */
export function paymentTermsOf(action: Action): [Uint8Array, number] {
  if ("transfer" in action) {
    const { to, amount, memo = "" } = action.transfer;
    return [digest("quay/payee/account", id32(to), text(memo)), amount];
  }
  if ("lock" in action) {
    const { to, amount, hash, memo = "" } = action.lock;
    return [digest("quay/payee/lock", id32(to), id32(hash), text(memo)), amount];
  }
  if ("pay_many" in action) {
    const { payments } = action.pay_many;
    const total = payments.reduce((sum, { amount }) => sum + amount, 0);
    return [digest("quay/payee/many", encodePayments(payments)), total];
  }
  const { script, amount } = withdrawalIn(action)!;
  return [digest("quay/payee/script", blob(hex.decode(script))), amount];
}

/** A free opening of an address, or a free unlock, leaves no trace in its account. */
export function spendsNonce({ fee, action }: RequestTerms): boolean {
  if ("unlock" in action) return fee > 0;
  if (fee > 0 || !("bridge" in action)) return true;
  return !("open_address" in action.bridge || "open_address_with" in action.bridge);
}

/** The least fee for a transfer with `memo`, where one with none costs `fee`. */
export function transferFee(fee: number, memo = ""): number {
  return feeWithBytes(fee, utf8ToBytes(memo).length);
}

function feeWithBytes(fee: number, bytes: number): number {
  return fee + Math.ceil((fee * bytes) / 128);
}

/** The least fee for an action. Quay keeps a payment's key for good, and charges `fee` again for that. */
export function feeFor(action: Action, fee: number): number {
  if ("keyed" in action) return feeFor(action.keyed.action, fee) + fee;
  if ("close_key" in action) return 2 * fee;
  if ("close_invoice" in action) return transferFee(fee, action.close_invoice.code);
  if ("transfer" in action) return transferFee(fee, action.transfer.memo);
  if ("set_policy" in action) return feeWithBytes(fee, encodePolicy(action.set_policy).length);
  if ("lock" in action) return transferFee(fee, action.lock.memo) + 2 * fee;
  if ("pay_many" in action) {
    const { payments } = action.pay_many;
    const bytes = payments.reduce((sum, { memo = "" }) => sum + utf8ToBytes(memo).length, 0);
    return feeWithBytes(fee, bytes) + Math.floor(fee / 2) * payments.length;
  }
  if ("decline" in action) return fee;
  return withdrawalIn(action) ? fee : 0;
}

function encodePayment({ to, amount, memo = "" }: PaymentTerms): Uint8Array {
  return join(id32(to), varint(amount), text(memo));
}

function encodePayments(payments: PaymentTerms[]): Uint8Array {
  return join(varint(payments.length), ...payments.map(encodePayment));
}

function encode(action: Action): Uint8Array {
  if ("keyed" in action) return join(byte(4), id32(action.keyed.key), encode(action.keyed.action));
  if ("close_key" in action) return join(byte(5), id32(action.close_key.key));
  if ("close_invoice" in action) return join(byte(6), blob(utf8ToBytes(action.close_invoice.code)));
  if ("transfer" in action) return join(byte(0), encodePayment(action.transfer));
  if ("set_policy" in action) return join(byte(3), encodePolicy(action.set_policy));
  if ("pay_many" in action) return join(byte(7), encodePayments(action.pay_many.payments));
  if ("lock" in action) {
    const { to, amount, hash, timeout, memo = "" } = action.lock;
    const until =
      "time_s" in timeout
        ? join(byte(0), varint(timeout.time_s))
        : join(byte(1), varint(timeout.keelchain_height));
    return join(byte(8), id32(to), varint(amount), id32(hash), until, text(memo));
  }
  if ("unlock" in action)
    return join(byte(9), id32(action.unlock.lock), id32(action.unlock.secret));
  if ("decline" in action) return join(byte(10), id32(action.decline.lock));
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

export function requestId(request: RequestTerms & { salt?: number }): Hex {
  const { account, nonce, expiry_s, fee, action, salt } = request;
  const [slot, terms] = [join(id32(account), varint(nonce)), join(varint(fee), encode(action))];
  if (expiry_s) return hex.encode(digest("quay/request/2", slot, varint(expiry_s), terms));
  // No node takes a request with no expiry, but histories hold those that landed when they did.
  return hex.encode(digest("quay/request", slot, terms, ...(salt ? [varint(salt)] : [])));
}

/** What each of a request's keys signs. */
export function signedMessage(network: Hex, request: RequestTerms): Uint8Array {
  return join(text("ferrybridge/quay/request"), raw32(network), raw32(requestId(request)));
}

type Signer = Pick<Keys, "accountKey" | "publicKey" | "signForQuay">;

/** A new key, for one free request. */
export function strangerKey(): Signer {
  const seed = randomBytes(32);
  const key = hex.encode(ed25519.getPublicKey(seed));
  return { accountKey: key, publicKey: key, signForQuay: (message) => ed25519.sign(message, seed) };
}

export function signRequest(
  keys: Signer,
  network: Hex,
  terms: { nonce: number; expiry_s: number; fee: number; action: Action },
): SignedRequest {
  const request = { account: keys.accountKey, ...terms };
  const message = signedMessage(network, request);
  const signed = { ...request, signature: hex.encode(keys.signForQuay(message)) };
  return keys.publicKey === keys.accountKey ? signed : { ...signed, key: keys.publicKey };
}

/** Random, so that programs that share a key all but never meet, with room to count up. */
export function firstNonce(): number {
  return Number(new DataView(randomBytes(8).buffer).getBigUint64(0) >> 12n);
}
