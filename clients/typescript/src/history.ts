// An indexer's history. `payments` and `transfers` are proven, and the rest is its word: see docs/guides/history.md.

import { hex } from "@scure/base";
import { accountBytes } from "./accounts.ts";
import { checkHistory } from "./answers.ts";
import { countedAfter, countOf, covers, hasPassed, mayLeaveOut } from "./counted-payments.ts";
import {
  demand,
  FerryError,
  messageOf,
  RefusedError,
  RejectedError,
  UnreachableError,
} from "./errors.ts";
import { cursorIn, OTHER_BRIDGE } from "./payment-cursors.ts";
import { checkGoesOn, paymentsAfter } from "./payments.ts";
import type { Quay, Status } from "./quay/client.ts";
import { Behind, Node } from "./quay/nodes.ts";
import { requestId } from "./quay/requests.ts";
import { WholeBlocks } from "./quay/whole-blocks.ts";
import type { Header, Hex, Network } from "./types.ts";

/** A transfer's proof that came with it, and so needn't be asked for. */
type Given = { node: Node; status: Status };

const PATIENCE_MS = 5_000;
const RETRY_MS = 250;
const PAGE_SIZE = 25;
/** How many proven transfers are remembered, for a caller that asks for the newest again and again. */
const PROVEN_KEPT = 1_024;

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
  /**
   * On an account's page, oldest first: what this added to the balance, fees included, and why.
   * `height` and `time_ms` are then those of the change.
   */
  change?: number;
  cause?: "transfer" | "advance" | "mint" | "withdrawal" | "reclaim" | "fee" | "adjustment";
  /** Of a crossing that still waits: `passed` once its owner can take it back, `near` once a deposit can't be swept. */
  timeout?: "near" | "passed";
}

type Changing<Kind, State> = Listed<Kind, State> & { state: State };

type DepositStep =
  | ("waiting" | "unsweepable" | "advanced" | "swept" | "refunding" | "reorged")
  | ("minted" | "refunded" | "forgotten" | "diverted" | "lost");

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
  /** The digest of the key that its sender gave it. A leg has the id of its lock or its `pay_many` here. */
  key?: Hex | null;
  /** Set if Quay made it for another request. A lock's coins rest in an account that nobody can pay. */
  leg?: "payment" | "lock" | "unlock" | "return";
  /** The nonce in full, if it is too large for a number. */
  exact_nonce?: string;
  fee: number;
  nonce: number;
  salt: number;
  /** 0 for a request from before requests had one. */
  expiry_s: number;
}

type LockStep = "open" | "overdue" | "unlocked" | "returned" | "declined";

/** Its coins move by transfers, so it changes no balance itself. `bridge.locks.get` proves it. */
export interface LockItem extends Changing<"lock", LockStep> {
  /** The lock's id. */
  request: Hex;
  from: string;
  to: string;
  amount: number;
  memo: string;
  hash: Hex;
  timeout_s: number | null;
  timeout_height: number | null;
  secret: Hex | null;
}

/** A reclaim, or a request that paid a fee and made no transfer or withdrawal. */
export interface RequestItem extends Listed<"request"> {
  request: Hex;
  account: string;
  action: string;
  fee: number;
  refusal: string | null;
}

/** A change of a balance that is no transfer, crossing or fee of the account's own. */
export interface AdjustmentItem extends Listed<"adjustment"> {
  account: string;
  reason: "genesis" | "fees" | "membership" | "fee_returned" | "before_upgrade";
  direction: "in" | "out";
  amount: number;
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
  | (DepositItem | WithdrawalItem | TransferItem | RequestItem | AdjustmentItem)
  | (LockItem | ClaimItem | ChallengeItem | BlockItem | KeelchainBlockItem);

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
  /** An account's page, oldest first, has one item for each change of its balance. */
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
export type WebhookEvent = { timestamp: string } & (
  | ({
      account: string;
      /** What this added to that account's balance, fees included. No other event has it again. */
      change: number;
    } & (
      | { type: "transfer" | "transfer.sent"; data: TransferItem }
      | { type: `lock.${LockStep}`; data: LockItem }
      | { type: "request"; data: RequestItem }
      | { type: "adjustment"; data: AdjustmentItem }
      | { type: `deposit.${DepositStep | "settled"}`; data: DepositItem }
      | { type: "advance.paid" | "advance.repaid"; data: DepositItem }
      | { type: `withdrawal.${WithdrawalStep}`; data: WithdrawalItem }
    ))
  | { type: "gap"; data: Gap }
);

/** A list may lack transfers, so it shows nothing about one that isn't among those `known`. */
export class IncompleteError extends UnreachableError {
  override name = "IncompleteError";

  constructor(
    why: string,
    readonly known: TransferItem[],
  ) {
    super(`transfers may be missing: ${why}`);
  }
}

/** A leg's expiry and nonce say what it is, and its id covers those. */
function legOf({ expiry_s, nonce }: TransferItem): TransferItem["leg"] {
  if (expiry_s === 1) return "payment";
  return expiry_s === 2 ? (["lock", "unlock", "return"] as const)[nonce] : undefined;
}

function doubt(why: string): UnreachableError {
  return new UnreachableError(`${why}. Ask an indexer of your own, with \`trustIndexers\``);
}

function checkPage<T>(page: HistoryPage<T>): void {
  demand(page.items && page.next_cursor !== undefined, "that is no page");
}

/** Every indexer gives an item the same cursor, so a list can go on at another. */
export class History {
  readonly #urls: string[];
  /** The block of each request that was lately proven to be accepted. */
  readonly #proven = new Map<Hex, Pick<Header, "height" | "time_ms">>();
  /** A counted list that was read up to `next`, so that a caller who takes a few at a time proves each once. */
  #unread?: { account: string; payments: TransferItem[]; next: number };
  readonly #wholeBlocks: WholeBlocks;

  constructor(
    urls: string[],
    private readonly network: Network,
    private readonly quay: Quay,
    /** What ends the numbers in this bridge's cursors. */
    private readonly suffix = "",
  ) {
    this.#urls = urls;
    this.#wholeBlocks = new WholeBlocks(quay);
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
   * The transfers to `account` so far, oldest block first. Each is proven, and comes once if you keep
   * the last one's `cursor` for the next call. Quay counts an account's payments, so the call throws
   * rather than leave one out, even if every indexer lies. It proves all that are new before it gives
   * the first. No count covers payments from before rules 5, or from before the account was last
   * deleted: for those every indexer is asked, and one that is honest and up to date is enough.
   *
   * With `trustIndexers` nothing is proven. That saves the calls for proofs, and lists those whose
   * proofs are gone. It is off by default because an indexer could then make payments up. Turn it on
   * only if every one of `index_urls` is yours. See journal/proven-payments.md.
   */
  async *payments(
    account: string,
    cursor?: string | null,
    { trustIndexers = false } = {},
  ): AsyncGenerator<TransferItem> {
    const path = `account/${encodeURIComponent(account)}`;
    const start = cursorIn(cursor || `0-0${this.suffix}`);
    if (start.suffix !== this.suffix) throw new FerryError(OTHER_BRIDGE);
    const listing = { kind: "transfer", direction: "in", order: "oldest", limit: 100 };
    const { floor } = this.quay;
    const sourceAt = (url: string) => ({
      page: (cursor: string, reached: number) => {
        const check = (page: HistoryPage<TransferItem>) => (
          checkPage(page),
          checkGoesOn(page, cursor)
        );
        return this.#ask(path, { ...listing, cursor }, check, [url], Math.max(floor, reached));
      },
      check: async (payment: TransferItem) => {
        const { to, height, request, amount, change = amount } = payment;
        demand(to === account.toLowerCase(), "the indexer lists another account's payment");
        demand(change === amount, "the indexer gives a payment two amounts");
        // Only a recount meets a payment that the cursor has passed, and its proof may be gone.
        const isPassed = height < start.height && height < this.quay.believedFrom;
        if (trustIndexers || isPassed) return;
        if (!(await this.#prove(payment, url))) throw doubt(`nobody proves payment ${request}`);
      },
    });
    const sources = this.#urls.map(sourceAt);
    if (trustIndexers) return yield* paymentsAfter(sources, start);
    const unread = this.#unread;
    if (unread?.account === account && unread.payments[unread.next - 1]!.cursor === cursor) {
      yield* this.#give(account, unread.payments, unread.next);
      return yield* this.payments(account, unread.payments.at(-1)!.cursor);
    }
    const row = await countOf(this.quay, hex.encode(accountBytes(account, this.network)));
    if (mayLeaveOut(row, start)) {
      const lastHeight =
        row.sinceDay > 0 ? row.height : Math.max(row.firstHeight - 1, start.height);
      for await (const payment of paymentsAfter(sources, start, lastHeight)) {
        if (start.number > 0 && hasPassed(start, payment)) {
          throw doubt(
            `an indexer's cursor doesn't say which payments of block ${start.height} are new`,
          );
        }
        if (covers(row, payment)) break;
        yield payment;
      }
    }
    yield* this.#give(account, await countedAfter(sources, row, start), 0);
  }

  *#give(account: string, payments: TransferItem[], first: number): Generator<TransferItem> {
    for (let next = first + 1; next <= payments.length; next++) {
      this.#unread = next < payments.length ? { account, payments, next } : undefined;
      yield { ...payments[next - 1]! };
    }
  }

  /**
   * The newest `limit` transfers from and to `account`, each once and proven. If an indexer's gap could
   * hold another, or one can't be proven, it throws an {@link IncompleteError} with the rest.
   */
  async transfers(
    account: string,
    { limit = PAGE_SIZE, direction }: Pick<Listing, "limit" | "direction"> = {},
  ): Promise<TransferItem[]> {
    const page = await this.page("account", account, { kind: ["transfer"], limit, direction });
    const [own, proven] = [account.toLowerCase(), new Map<Hex, TransferItem>()];
    const items = page.items.slice(0, limit);
    const since = items[limit - 1]?.height ?? 0;
    const gap = page.gaps.find((it) => it.last_height >= since);
    let doubt = gap && `the indexer lacks blocks ${gap.first_height} to ${gap.last_height}`;
    if (items.length < limit && page.next_cursor !== null) doubt = "the page is cut short";
    for (const item of items) {
      demand(item.kind === "transfer", "the indexer lists what is no transfer");
      const isOwn =
        (item.to === own && direction !== "out") || (item.from === own && direction !== "in");
      demand(isOwn, "the indexer lists another account's transfer");
      if (await this.prove(item)) proven.set(item.request, item);
      else doubt = `nobody proves ${item.request}`;
    }
    if (doubt) throw new IncompleteError(doubt, [...proven.values()]);
    return [...proven.values()];
  }

  /** Where an account's history is, as CSV. */
  csvUrl(account: string, only: Pick<Listing, "kind" | "direction"> = {}): string {
    const given = Object.entries({ ...only, min_height: this.quay.floor || undefined }).filter(
      ([, value]) => value !== undefined,
    );
    const query = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
    return `${this.#urls[0] ?? ""}/v1/history/account/${encodeURIComponent(account)}/csv?${query}`;
  }

  /**
   * Checks a transfer's sender, receiver, amount, memo, block and time against the sequencers' certificate.
   * False means that nobody has its proof. It throws if the transfer is shown to be false.
   */
  prove(transfer: TransferItem, given?: Given): Promise<boolean> {
    return this.#prove(transfer, undefined, given);
  }

  async #prove(transfer: TransferItem, firstUrl?: string, given?: Given): Promise<boolean> {
    const { request, from, to, amount, memo, fee, salt, expiry_s, exact_nonce, key } = transfer;
    // The id covers the sender's key, and not how its account is spelt.
    demand(transfer.kind === "transfer" && from === from.toLowerCase(), "the transfer is misspelt");
    // The encoding takes either kind of number.
    const nonce = (exact_nonce ? BigInt(exact_nonce) : transfer.nonce) as number;
    demand(transfer.leg === legOf(transfer), "the transfer is not the leg that it says");
    const keyOf = (account: string) => hex.encode(accountBytes(account, this.network));
    const plain = { transfer: { to: keyOf(to), amount, memo } };
    const action = key ? { keyed: { key, action: plain } } : plain;
    const id = requestId({
      account: keyOf(from),
      nonce,
      expiry_s,
      fee,
      action,
      salt,
    });
    demand(id === request, `the transfer is not what request ${request} says`);
    let block = this.#proven.get(id);
    if (block === undefined) {
      const indexer = () => new Node(firstUrl ?? this.#urls[0]!, AbortSignal.timeout(PATIENCE_MS));
      if (!given && (await this.#wholeBlocks.accepts(transfer, id, indexer))) return true;
      const outcome = await (given
        ? this.quay.checkOutcome(given.node, id, given.status)
        : this.#outcome(id, firstUrl));
      demand(!(outcome instanceof RefusedError), `request ${id} was refused`);
      if (outcome === null) return false;
      this.#proven.set(id, (block = this.quay.blockOf(outcome)));
      if (this.#proven.size > PROVEN_KEPT) this.#proven.delete(this.#proven.keys().next().value!);
    }
    demand(block.height === transfer.height, `request ${id} is in block ${block.height}`);
    demand(block.time_ms === transfer.time_ms, `request ${id} was made at another time`);
    return true;
  }

  /** From an indexer, which keeps it for good, or else from a node that still has the block. */
  async #outcome(id: Hex, firstUrl?: string) {
    return (await this.quay.indexedOutcome(id, firstUrl)) ?? this.quay.outcome(id);
  }

  /** Of the answers from `floor` or later, the first with no gaps, or else the first. */
  async #ask<T extends Coverage>(
    path: string,
    query: Record<string, unknown>,
    check: (answer: T) => void,
    urls = this.#urls,
    floor = this.quay.floor,
  ): Promise<T> {
    let partial: T | undefined;
    let trouble = "none is known";
    for (const deadline = performance.now() + PATIENCE_MS; ;) {
      const behind: string[] = [];
      for (const url of urls) {
        try {
          const node = new Node(url, AbortSignal.timeout(PATIENCE_MS));
          const answer: T | null = await node.call(`/v1/history/${path}`, {
            ...query,
            min_height: floor,
          });
          demand(answer, "the node is no indexer");
          checkHistory(answer);
          check(answer);
          demand(
            answer.height >= floor,
            `the answer is from block ${answer.height}, before ${floor}`,
          );
          if (answer.gaps.length === 0) return answer;
          partial ??= answer;
        } catch (error) {
          if (error instanceof RejectedError) throw error;
          if (error instanceof Behind) behind.push(url);
          trouble = messageOf(error);
        }
      }
      if (partial) return partial;
      if (behind.length === 0 || performance.now() > deadline) {
        throw new UnreachableError(`no indexer answers: ${trouble}`);
      }
      urls = behind;
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}
