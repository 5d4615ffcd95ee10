// The API's own shapes, under its own names: /openapi.json describes each field. Amounts are in
// units, bytes are hexadecimal, and a height is Keelchain's unless it is just called `height`.

export type Hex = string;

export interface Network {
  id: Hex;
  sequencers: Hex[];
  turn_ms: number;
  fee: number;
  devnet: boolean;
}

export interface Params {
  burial_blocks: number;
  release_blocks: number;
  take_blocks: number;
  refund_blocks: number;
  reclaim_blocks: number;
  escape_blocks: number;
  lot_max: number;
  normal_fee_rate: number;
  block_vbytes: number;
  veto_operators: number;
  sealed_takes: boolean;
}

/** The Keelchain keys of the operators, by id, and of the sequencers. */
export interface Roster {
  operators: Record<string, Hex>;
  sequencers: Hex[];
  veto_key: Hex | null;
  /** The sequencers' FROST key, which seals rescues. Without one, a quorum signs in script. */
  seal_key: Hex | null;
}

/** An address's key path: a key for each pair in a group of four sequencers, and one that all operators share. */
export interface DepositKeys {
  pairs: Hex[];
  operators: Hex;
}

/** The network file: what identifies a bridge, and where to reach it. */
export interface Public {
  /** Of the file's format. */
  version?: number;
  network: Network;
  settings: {
    params: Params;
    deposit_min: number;
    withdrawal_min: number;
    /** A larger withdrawal is paid in parts. */
    batch_max: number;
    /** A lender's fee for each block that it saves a depositor. */
    advance_millionths: number;
  };
  /** The founders. */
  roster: Roster;
  /** How many refoundings lie behind it, if any do. */
  generation?: number;
  /** Sequencers, operators or relays. None of them is trusted. */
  quay_urls: string[];
  /** Relays that keep finished crossings. They are not trusted either, and none is needed. */
  index_urls?: string[];
  /** A Keelchain node, which is trusted. */
  keelchain_url: string;
}

export interface Limits {
  deposit_min: number;
  deposit_max: number;
  withdrawal_min: number;
  withdrawal_max: number;
  /** The most that could be withdrawn now and paid in time. */
  withdrawal_room: number;
  part_max: number;
  request_fee: number;
  burial_blocks: number;
  refund_blocks: number;
  reclaim_blocks: number;
  /** How long every node has a finished crossing. After that only indexers do. */
  finished_blocks: number;
  page_max: number;
  streams_max: number;
}

/** The most of a deposit that its Sweep may cost, in percent. */
export type FeeCapPercent = 1 | 10 | 50;

export interface DepositQuote {
  amount: number;
  /** What its Sweep would cost it at today's fees. */
  fee: number;
  /** The most that the address lets that fee be, whatever happens. */
  fee_max: number;
  /** What would arrive. */
  minted: number;
  /** The most that a lender would take of that, if the address is fast. */
  advance_fee: number;
  fee_rate: number;
  expected_blocks: number;
  /** The wait if the address is fast. Null if no fast deposit as large was made lately. */
  fast_blocks: number | null;
  refund_blocks: number;
  /** If false, the deposit will probably have to be refunded. Null on an idle bridge. */
  operators_signing: boolean | null;
  /** Null if Quay has seen no Sweep mined. */
  blocks_since_sweep: number | null;
  /** In how many of those blocks a deposit was waiting. */
  unswept_blocks: number;
  /** If not, nothing is minted, paid or reclaimed until Quay follows it again. */
  following_keelchain: boolean;
  /** The newest Keelchain block that Quay has acted on. */
  keelchain_height: number;
}

export interface WithdrawalQuote {
  amount: number;
  fee: number;
  request_fee: number;
  total: number;
  parts: number;
  fee_rate: number;
  /** Keelchain blocks until its last part is paid. From 2,016 on, no end is in sight. */
  expected_blocks: number;
  /** What arrives ahead of the rest, or else all of `amount`. */
  first_amount: number;
  /** Keelchain blocks until `first_amount` is paid. */
  first_blocks: number;
  final_blocks: number;
  /**
   * Null for a withdrawal with no deadline, and for one that operators have too few coins to pay
   * within 2 hours. Quay takes that only with `noDeadline`, so ask your user first.
   */
  promised_blocks: number | null;
  /** If false, the withdrawal will probably have to be reclaimed. Null on an idle bridge. */
  operators_paying: boolean | null;
  /** Null if Quay has seen no Payout mined. */
  blocks_since_payout: number | null;
  /** In how many of those blocks a withdrawal was waiting. */
  unpaid_blocks: number;
  reclaim_blocks: number;
  /** If not, nothing is minted, paid or reclaimed until Quay follows it again. */
  following_keelchain: boolean;
  /** The newest Keelchain block that Quay has acted on. */
  keelchain_height: number;
}

/**
 * Only `minted`, `refunded` and `lost` are final. One that is `held` waits for fees to fall under its
 * cap. One that is `diverted` was spent by neither its Sweep nor its Refund, and is `lost` once that is buried.
 */
export type DepositState =
  | "signing"
  | "swept"
  | "minted"
  | "reorged"
  | "unsweepable"
  | "expiring"
  | "refundable"
  | "refunding"
  | "refunded"
  | "held"
  | "diverted"
  | "lost";

export interface Deposit {
  outpoint: string;
  account: string;
  value: number;
  state: DepositState;
  /** The node's words, which nothing checks. */
  reason: string;
  updated_height: number;
  mined_height: number | null;
  refund_height: number | null;
  /** Its Sweep, its Refund or another spend. */
  txid: Hex | null;
  confirmations: number;
  /** It went to the lender if there was an advance. */
  minted: number | null;
  /** The key that can take it back, unless Quay has forgotten it. It says whose address was paid. */
  refund_key?: Hex;
  /** Whether a lender may advance it. */
  fast: boolean;
  /** Its address's cap on the Sweep's fee, unless Quay has forgotten it. */
  fee_cap_percent?: FeeCapPercent;
  /** What a lender paid the account for it. That is final, whatever becomes of the deposit. */
  advanced: number | null;
  advanced_height: number | null;
}

/** Only `paid` and `reclaimed` are final. */
export type WithdrawalState =
  "queued" | "batched" | "mined" | "paid" | "reclaimable" | "reclaiming" | "reclaimed";

export type ReclaimForm = "on_quay" | "from_vault";

export interface Withdrawal {
  id: number;
  account: string;
  address: string;
  amount: number;
  fee: number;
  parts_after: number;
  state: WithdrawalState;
  /** The node's words, which nothing checks. */
  reason: string;
  updated_height: number;
  requested_height: number;
  reclaim_height: number;
  reclaim_form: ReclaimForm | null;
  /** Its payout. */
  txid: Hex | null;
  confirmations: number;
}

export interface Page<T> {
  /** Newest first. */
  items: T[];
  next_cursor: string | null;
  /**
   * If false, crossings that have ended may be missing. On the last page it is proven, for all the
   * pages that this client has read from the first on. Before that it is the node's word.
   */
  has_archive: boolean;
  height: number;
  keelchain_height: number;
}

export interface WithdrawalPage extends Page<Withdrawal> {
  /**
   * Like `next_cursor`, but it skips to the next withdrawal that is in Quay's state, as every open
   * one is. It is proven, so null means that no older one is open.
   */
  state_cursor: string | null;
}

export interface Header {
  height: number;
  parent: Hex;
  time_ms: number;
  proposer: number;
  body: Hex;
  state_root: Hex;
  state_bytes: number;
  outcomes_root: Hex;
  /** Who takes a seat after this block, which is then the last of its epoch. */
  successor: { seat: number; key: Hex; peer_address: string; url: string } | null;
}

export interface CertifiedHeader {
  header: Header;
  certificate: { epoch: number; view: number; parent_view: number; signatures: [number, Hex][] };
}
