// What the wallet service takes and gives. Its `/openapi.json` describes every field.

import type { SwapState } from "../swaps/deciding.ts";

export type PayoutState =
  | "pending"
  | "held"
  | "accepted"
  | "paid"
  | "failed"
  | "returned"
  | "partly_returned"
  | "unknown"
  | "stopped";
export type Stage = "waiting" | "sent" | "mined" | "reclaimable" | "reclaiming" | "stalled";
export type Cause =
  "transfer" | "advance" | "mint" | "withdrawal" | "reclaim" | "fee" | "adjustment";
export type DepositState =
  | "seen"
  | "confirming"
  | "held"
  | "credited"
  | "dropped"
  | "too_small"
  | "too_large"
  | "refundable"
  | "refunding"
  | "refunded"
  | "lost";
export type InvoiceState = "new" | "seen" | "paid" | "overpaid" | "underpaid" | "late" | "expired";
export type Ledger = "quay" | "keelchain";
export type Leg = "payment" | "lock" | "unlock" | "return";
export type LockState = "open" | "overdue" | "unlocked" | "returned";

/** The SHA-256 of a lock's secret, in hex, and its timeout: a date in Unix time, or a Keelchain block. */
export interface Condition {
  hash: string;
  timeout_s?: number | null;
  timeout_height?: number | null;
}

/** One payee's part of an order that pays many. */
export interface Share {
  to: string;
  amount: number;
  memo?: string | null;
  reference?: string | null;
}

/** Coins to move between the account and the service's own Keelchain wallet. */
export interface SwapOrder {
  direction: "in" | "out";
  amount: number;
  fee_max?: number | null;
  confirmations?: number | null;
}

/** Its `state` is null until it has begun. Credit its coins on Quay only from the feed. */
export interface Swap {
  key: string;
  order: SwapOrder;
  lock: string | null;
  state: SwapState | null;
  keelchain_amount: number | null;
}

/** A lock from or to the account. Credit its coins only from the feed. */
export interface Lock {
  id: string;
  payer: string;
  payee: string;
  amount: number;
  memo: string | null;
  condition: Condition;
  state: LockState;
  secret: string | null;
}

/** A payment of `amount` units to a payee on either ledger, or to an invoice. Fees come on top. */
export interface Order {
  /** An order with `shares` has none, and its amount is their sum. */
  to?: string;
  amount: number;
  lock?: Condition | null;
  shares?: Share[];
  memo?: string | null;
  fee_max?: number | null;
  reference?: string | null;
  no_deadline?: boolean;
}

/** What a payout would cost on top of its amount, and how long it would take. */
export interface Quote {
  fee: number;
  fee_at_most: number;
  would_be_held: boolean;
  expected_blocks: number | null;
  warnings: string[];
}

/** One of a payout's withdrawals. Its `txid` can be replaced until it is `paid`. */
export interface Part {
  withdrawal: number;
  state: PayoutState;
  txid: string | null;
  stage: Stage | null;
  depth: number | null;
  reclaim_height: number | null;
}

/** An order, and how far it has come. */
export interface Payout {
  key: string;
  order: Order;
  state: PayoutState;
  reason: string | null;
  created_ms: number;
  request: string | null;
  height: number | null;
  parts: Part[];
  overdue: boolean;
  reclaims: boolean;
  secret: string | null;
}

/** One final change of the balance. A debit's `change` is negative, and includes its `fee`. */
export interface Entry {
  number: number;
  height: number;
  time_ms: number;
  cause: Cause;
  change: number;
  balance: number;
  fee: number;
  id: string | null;
  request: string | null;
  leg: Leg | null;
  source: string | null;
  address: string | null;
  memo: string | null;
  reference: string | null;
  payout: string | null;
  invoice: string | null;
  proven: boolean;
}

/** A payment on Keelchain that is under way. Nothing here is final: credit it only from the feed. */
export interface Deposit {
  id: string;
  address: string;
  value: number;
  reference: string | null;
  invoice: string | null;
  state: DepositState;
  depth: number | null;
  expected_credit: number | null;
  overdue: boolean;
  refund_height: number | null;
  refund_txid: string | null;
}

/** If it has a `psbt`, have the refund descriptor's wallet sign that, and give it to `sendRefund`. */
export interface DepositRefund {
  deposit: Deposit;
  psbt: string | null;
}

/** What to ask a payer for. `expiry_s` is a date, in seconds of Unix time. */
export interface InvoiceOrder {
  key: string;
  amount: number;
  expiry_s: number;
  reference?: string;
  fast?: boolean;
  description?: string;
  return_url?: string;
}

/** A transfer or a deposit that is meant for an invoice. */
export interface Payment {
  id: string;
  ledger: Ledger;
  value: number;
  state: DepositState;
  depth: number | null;
  late: boolean | null;
  entry: number | null;
  payer: string | null;
}

/** A request for one payment, and what has come of it. */
export interface Invoice {
  id: string;
  key: string;
  reference: string | null;
  amount: number;
  expiry_s: number;
  fast: boolean;
  state: InvoiceState;
  received: number;
  due: number;
  payments: Payment[];
  quay_link: string;
  refund_key: string;
}

/** An invoice, with the page to send its payer to. */
export interface Created {
  invoice: Invoice;
  checkout_url: string;
}

/** One link that pays an invoice on either ledger. */
export interface InvoiceLink {
  link: string;
  address: string | null;
  warnings: string[];
}

/** A customer's standing address on each ledger, and why a deposit would probably wait. */
export interface CustomerAddresses {
  keelchain: string;
  quay: string;
  warnings: string[];
}

/** A period's entries. `ferry wallet verify` checks it, saved as JSON. */
export interface Statement {
  account: string;
  from_ms: number;
  to_ms: number;
  is_whole: boolean;
  opening_balance: number;
  credits: number;
  debits: number;
  closing_balance: number;
  entries: Entry[];
  before: unknown;
  after: unknown;
}

/** The account and the service at a glance. */
export interface Status {
  account: string;
  balance: number;
  height: number;
  time_ms: number;
  payouts: Partial<Record<PayoutState, number>>;
  problems: string[];
}
