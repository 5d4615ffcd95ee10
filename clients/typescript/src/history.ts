// An indexer's history. Nothing here is proven but by `prove`: see docs/guides/history.md.

import { keyOf } from "./accounts.ts";
import { checkHistory, isWhole } from "./answers.ts";
import { demand, messageOf, RefusedError, RejectedError, UnreachableError } from "./errors.ts";
import type { Quay } from "./quay/client.ts";
import { Node } from "./quay/nodes.ts";
import { requestId } from "./quay/requests.ts";
import type { Hex, Network } from "./types.ts";

const PATIENCE_MS = 5_000;

/** Which blocks of Quay an answer is drawn from. Unless `gaps` is empty, it may leave something out. */
export interface Coverage {
  height: number;
  gaps: Gap[];
}

export interface Gap {
  first_height: number;
  last_height: number;
}

interface Listed<Kind, State = never> {
  kind: Kind;
  /** A list that is given this goes on from the next item. */
  cursor: string;
  /** The block of Quay in which it began, and that block's time. Other heights are Keelchain's. */
  height: number;
  time_ms: number;
  /** Oldest first. */
  timeline: { state: State; height: number; time_ms: number }[];
}

type Changing<Kind, State> = Listed<Kind, State> & { state: State };

type DepositStep =
  | ("waiting" | "unsweepable" | "advanced" | "swept" | "refunding" | "reorged")
  | ("minted" | "refunded" | "forgotten");

export interface DepositItem extends Changing<"deposit", DepositStep> {
  outpoint: string;
  account: string;
  address: string | null;
  value: number;
  mined_height: number | null;
  /** Its Sweep or its Refund. */
  txid: Hex | null;
  txid_height: number | null;
  /** The account got `advanced ?? minted`. */
  minted: number | null;
  advanced: number | null;
  lender: string | null;
  waited_blocks: number | null;
}

type WithdrawalStep = "waiting" | "mined" | "reclaiming" | "paid" | "reclaimed";

export interface WithdrawalItem extends Changing<"withdrawal", WithdrawalStep> {
  id: number;
  account: string;
  address: string;
  amount: number;
  fee: number;
  request: Hex | null;
  /** Quay's fee for that request. Of a request's parts only the first has it. */
  request_fee: number | null;
  txid: Hex | null;
  txid_height: number | null;
  waited_blocks: number | null;
}

export interface TransferItem extends Listed<"transfer"> {
  request: Hex;
  from: string;
  to: string;
  amount: number;
  /** Any text that the sender chose. */
  memo: string;
  fee: number;
  nonce: number;
  salt: number;
}

/** A reclaim, or a request that paid a fee and made no transfer or withdrawal. */
export interface RequestItem extends Listed<"request"> {
  request: Hex;
  account: string;
  action: string;
  fee: number;
  refusal: string | null;
}

type ClaimStep =
  ("approved" | "released" | "taken" | "cancelled") | ("unapproved" | "reorged" | "slashed");

export interface ClaimItem extends Changing<"claim", ClaimStep> {
  txid: Hex;
  /** Null if Quay itself claims the lot, to pay users. */
  operator: number | null;
  lot: number;
  value: number | null;
  spend_txid: Hex | null;
  bond: number | null;
  reporter: string | null;
}

export interface ChallengeItem extends Listed<"challenge"> {
  txid: Hex;
  claim: Hex;
  operator: number | null;
  lot: number;
  mined_height: number;
}

export interface BlockItem extends Listed<"block"> {
  digest: Hex;
  proposer: number;
  requests: number;
  fees: number;
  keelchain_height: number;
}

export interface KeelchainBlockItem extends Changing<"keelchain_block", "seen" | "buried"> {
  keelchain_height: number;
  hash: Hex;
}

export type Item =
  | (DepositItem | WithdrawalItem | TransferItem | RequestItem)
  | (ClaimItem | ChallengeItem | BlockItem | KeelchainBlockItem);

export type PageType =
  | ("account" | "address" | "transaction" | "request")
  | ("deposit" | "withdrawal" | "block" | "keelchain_block");

export interface HistoryPage<T = Item> extends Coverage {
  /** The deposit, withdrawal or block that the page is about, if it is known. */
  subject: Item | null;
  /** A page may be short and yet not the last. */
  items: T[];
  next_cursor: string | null;
}

export interface Listing {
  cursor?: string | null;
  limit?: number;
  order?: "newest" | "oldest";
  /** For `items` and an account's page. */
  kind?: Item["kind"][];
  /** For an account's page. */
  direction?: "in" | "out";
}

/** What finished in one period. */
export interface Bucket {
  start_ms: number;
  deposits: Flow;
  withdrawals: Flow;
  transfers: Flow;
  refunds: number;
  reclaims: number;
}

export interface Flow {
  count: number;
  volume: number;
  fees: number;
  wait_blocks: { median: number; p95: number; max: number } | null;
}

/** The body of a webhook. Check its signature with a Standard Webhooks library before you read it. */
export type WebhookEvent = {
  timestamp: string;
  /** Set if the webhook has the sender or the lender, and not the account that is paid. */
  as_payer?: true;
} & (
  | { type: "transfer"; data: TransferItem }
  | { type: "request"; data: RequestItem }
  | { type: `deposit.${DepositStep}`; data: DepositItem }
  | { type: `withdrawal.${WithdrawalStep}`; data: WithdrawalItem }
  | { type: "gap"; data: Gap }
);

function checkPage<T>(page: HistoryPage<T>): void {
  demand(page.items && page.next_cursor !== undefined, "that is no page");
}

/** A page, oldest first, that went back or stood still would give a payment twice, or never end. */
function checkGoesOn(page: HistoryPage<TransferItem>, asked?: string | null): void {
  checkPage(page);
  const placeOf = (cursor: string) => {
    const parts = cursor.split("-").map(Number);
    demand(
      /^(0|[1-9]\d*)-(0|[1-9]\d*)$/.test(cursor) && parts.every(isWhole),
      "a cursor is misspelt",
    );
    return parts.map((part) => String(part).padStart(16, "0")).join();
  };
  const first = asked ? placeOf(asked) : "";
  let last = first;
  for (const { cursor, height } of page.items) {
    demand(placeOf(cursor) > last && parseInt(cursor) === height, "the page is out of order");
    last = placeOf(cursor);
  }
  const next = page.next_cursor === null ? null : placeOf(page.next_cursor);
  demand(next === null || (next >= last && next > first), "the next page would repeat this one");
}

/** Every indexer gives an item the same cursor, so a list can go on at another. */
export class History {
  readonly #urls: string[];

  constructor(
    urls: string[],
    private readonly network: Network,
    private readonly quay: Quay,
  ) {
    this.#urls = urls.map((url) => url.replace(/\/+$/, ""));
  }

  /** The pages that a txid, outpoint, address, account, request, withdrawal or block has. */
  search(text: string): Promise<Coverage & { matches: { type: PageType; id: string }[] }> {
    return this.#ask("search", { q: text }, (answer) =>
      demand(answer.matches, "it has no matches"),
    );
  }

  page(type: PageType, id: string | number, listing: Listing = {}): Promise<HistoryPage> {
    return this.#ask(`${type}/${encodeURIComponent(id)}`, { ...listing }, checkPage);
  }

  /** Everything, in the order in which it began. */
  items(listing: Listing = {}): Promise<HistoryPage> {
    return this.#ask("items", { ...listing }, checkPage);
  }

  /** The newest buckets that hold something, oldest first. */
  stats(
    span: { period?: "minute" | "hour" | "day"; limit?: number; until_ms?: number } = {},
  ): Promise<Coverage & { buckets: Bucket[] }> {
    return this.#ask("stats", span, (answer) => demand(answer.buckets, "it has no buckets"));
  }

  /**
   * The transfers to `account` so far, oldest first. Keep the last one's `cursor` for the next call.
   * It throws rather than pass over a block that no indexer has.
   */
  async *payments(account: string, cursor?: string | null): AsyncGenerator<TransferItem> {
    const path = `account/${encodeURIComponent(account)}`;
    do {
      const listing = { kind: "transfer", direction: "in", order: "oldest", limit: 100, cursor };
      const page = await this.#ask<HistoryPage<TransferItem>>(path, listing, (page) =>
        checkGoesOn(page, listing.cursor),
      );
      const since = parseInt(cursor ?? "0");
      const gap = page.gaps.find((gap) => gap.last_height >= since);
      for (const item of page.items) {
        if (gap && item.height >= gap.first_height) break;
        demand(item.to === account.toLowerCase(), "the indexer lists another account's payment");
        yield item;
      }
      cursor = page.next_cursor;
      if (gap && (cursor === null || parseInt(cursor) >= gap.first_height)) {
        const blocks = `${gap.first_height} to ${gap.last_height}`;
        throw new UnreachableError(`the indexer lacks blocks ${blocks}`);
      }
    } while (cursor !== null);
  }

  /** Where an account's history is, as CSV. */
  csvUrl(account: string, only: Pick<Listing, "kind" | "direction"> = {}): string {
    const given = Object.entries(only).filter(([, value]) => value !== undefined);
    const query = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
    return `${this.#urls[0] ?? ""}/v1/history/account/${encodeURIComponent(account)}/csv?${query}`;
  }

  /**
   * Checks a transfer's sender, receiver, amount and memo against the sequencers' certificate. False
   * proves nothing, since nodes forget old blocks. It throws if the transfer is shown to be false.
   */
  async prove(transfer: TransferItem): Promise<boolean> {
    const { request, from, to, amount, memo, fee, nonce, salt } = transfer;
    // Another client may have signed a nonce that JavaScript can't hold.
    if (!Number.isSafeInteger(nonce)) return false;
    const action = { transfer: { to: keyOf(to, this.network), amount, memo } };
    const id = requestId({ account: keyOf(from, this.network), nonce, fee, action, salt });
    demand(id === request, `the transfer is not what request ${request} says`);
    const outcome = await this.quay.outcome(id);
    demand(!(outcome instanceof RefusedError), `request ${id} was refused`);
    return outcome !== null;
  }

  /** The first answer with no gaps, or else the first answer. */
  async #ask<T extends Coverage>(
    path: string,
    query: Record<string, unknown>,
    check: (answer: T) => void,
  ): Promise<T> {
    let partial: T | undefined;
    let trouble = "none is known";
    for (const url of this.#urls) {
      try {
        const node = new Node(url, AbortSignal.timeout(PATIENCE_MS));
        const answer: T | null = await node.call(`/v1/history/${path}`, query);
        if (answer !== null) (checkHistory(answer), check(answer));
        if (answer?.gaps.length === 0) return answer;
        partial ??= answer ?? undefined;
        trouble = "the node is no indexer";
      } catch (error) {
        if (error instanceof RejectedError) throw error;
        trouble = messageOf(error);
      }
    }
    if (partial) return partial;
    throw new UnreachableError(`no indexer answers: ${trouble}`);
  }
}
