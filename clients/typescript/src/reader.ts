import { hex } from "@scure/base";
import { accountOf, keyOf } from "./accounts.ts";
import { depositQuoteIn, limitsIn, withdrawalQuoteIn } from "./answers.ts";
import {
  checkDeposit,
  checkNoneLeftOut,
  checkNoneRepeated,
  checkWithdrawal,
  tipOf,
} from "./crossings.ts";
import { type DepositChoices, withDefaults } from "./deposit-terms.ts";
import { demand, FerryError } from "./errors.ts";
import { AnnouncementReader } from "./keelchain/announcements.ts";
import { History } from "./history.ts";
import { InvoiceStates } from "./invoice-states.ts";
import type { StartWorker } from "./keelchain/bulk.ts";
import { Keelchain } from "./keelchain/client.ts";
import { Locks } from "./locks.ts";
import { Policies } from "./policies.ts";
import { Quay } from "./quay/client.ts";
import { Indexers, NoAnswer, type Node } from "./quay/nodes.ts";
import * as rows from "./quay/rows.ts";
import { origin, originOf } from "./roster-chain.ts";
import { Rosters } from "./rosters.ts";
import { memoryStorage, type Storage } from "./storage.ts";
import type * as api from "./types.ts";
import { suffixOf } from "./payment-cursors.ts";
import { checkNetworkFile, checkStorage } from "./versions.ts";

/** A full page, and the crossing after it. Each may need an earlier header, which is dear to check. */
const LEAVES_MAX = 101;

/** The states in which a crossing has ended, and so is in Quay's count. */
const ENDINGS = ["minted", "refunded", "lost", "paid", "reclaimed"];
/** How many lists that were read in part are remembered. */
const WALKS_MAX = 256;

/** Of a list that is being read from its start: the ended crossings so far, and how many Quay counts. */
interface Walk {
  seen: number;
  total: number;
}

export interface Options {
  /** Whether to call a replaced sequencer's successor at the URL that it announced. By default it does. */
  followsSeats?: boolean;
  /**
   * For browsers: starts a worker that runs `@ferrybridge/client/signing-worker`. Without one, paying
   * from 1,700 coins takes 40 s in place of one. Node finds that script by itself.
   */
  signingWorker?: StartWorker;
  /** Keeps the floor, the rosters and unanswered requests across runs. Memory, unless given. */
  storage?: Storage;
  /** How long a call goes on trying. 30 seconds, unless given. */
  timeoutMs?: number;
}

export interface Paging {
  cursor?: string | null;
  limit?: number;
}

/** Reads both ledgers, and checks what it is told. It holds no keys. */
export class Reader {
  readonly quay: Quay;
  readonly keelchain: Keelchain;
  readonly rosters: Rosters;
  readonly announcementReader: AnnouncementReader;
  /** On an indexer's word. With none in the network file, the first of its nodes is tried. */
  readonly history: History;
  /** Anyone's invoices, and proofs of what became of them. */
  readonly invoices: InvoiceStates;
  /** Anyone's locks. */
  readonly locks: Locks;
  /** Who acts for an account, and requests that several owners sign. */
  readonly policies: Policies;
  readonly storage: Storage;
  readonly network: api.Network;
  readonly params: api.Params;
  readonly signingWorker?: StartWorker;
  readonly #indexers: Indexers;
  /** By the list, and the cursor at which it goes on. */
  readonly #walks = new Map<string, Walk>();

  /** Connects on first use. `published` is the network file, and the root of all trust. */
  constructor(
    readonly published: api.Public,
    options: Options = {},
  ) {
    const { storage = memoryStorage(), timeoutMs = 30_000, followsSeats = true } = options;
    checkNetworkFile(published);
    checkStorage(storage);
    const { index_urls = [], quay_urls, network } = published;
    const indexUrls = (index_urls.length > 0 ? index_urls : quay_urls.slice(0, 1)).map((url) =>
      url.replace(/\/+$/, ""),
    );
    this.quay = new Quay(network, quay_urls, { storage, timeoutMs, followsSeats, indexUrls });
    this.#indexers = new Indexers(index_urls, quay_urls.slice(network.sequencers.length));
    this.history = new History(indexUrls, network, this.quay, suffixOf(published));
    this.keelchain = new Keelchain(published.keelchain_url, timeoutMs);
    this.rosters = new Rosters(published, storage);
    this.announcementReader = new AnnouncementReader(this.keelchain, published);
    this.invoices = new InvoiceStates(this.quay, network);
    this.locks = new Locks(this.quay, network);
    this.policies = new Policies(this.quay, network);
    this.storage = storage;
    this.signingWorker = options.signingWorker;
    this.network = published.network;
    this.params = published.settings.params;
  }

  /** On one node's word. */
  limits(): Promise<api.Limits> {
    return this.#advice("limits", {}, (answer) => limitsIn(answer, this.published));
  }

  /** On one node's word, but for `fee_max`. It throws if today's fees would hold the deposit back. */
  quoteDeposit(amount: number, choices: DepositChoices = {}): Promise<api.DepositQuote> {
    const check = (answer: unknown) => depositQuoteIn(answer, amount, this.published, choices);
    const fee_cap_percent = withDefaults(choices).feeCapPercent;
    return this.#advice("quotes/deposit", { amount, fee_cap_percent }, check);
  }

  /** On one node's word. Quay sets the fee by its own rule, so a false quote can't raise it. */
  quoteWithdrawal(
    amount: number,
    address: string,
    { noDeadline = false } = {},
  ): Promise<api.WithdrawalQuote> {
    const check = (answer: unknown) => withdrawalQuoteIn(answer, amount, this.published);
    return this.#advice(
      "quotes/withdrawal",
      { amount, address, no_deadline: noDeadline || null },
      check,
    );
  }

  /** Throws unless Quay proves the network file's founders and timeouts, which make every address. */
  async checkFounders(): Promise<void> {
    const { roster, settings } = this.published;
    if ((await this.quay.get(origin)) === hex.encode(originOf(roster, settings.params))) return;
    throw new FerryError(
      "the network file has other keys or settings than Quay proves, so it may be forged; " +
        "don't deposit with it",
    );
  }

  /** Whether Quay has stopped following Keelchain, because a block that it had buried is gone. */
  async hasDeepReorg(): Promise<boolean> {
    return (await this.quay.get(rows.deepReorg)) !== null;
  }

  async balance(account: string): Promise<number> {
    return (await this.quay.get(rows.account(keyOf(account, this.network))))?.balance ?? 0;
  }

  /** Null if Quay has not seen it mined, or if it has left the state and no indexer or operator proves it. */
  async deposit(outpoint: string): Promise<api.Deposit | null> {
    const check = (told: api.Deposit, proven: rows.Rows) =>
      checkDeposit({ ...told, outpoint: outpoint.toLowerCase() }, proven, this.published);
    return this.#find(`deposits/${outpoint}`, rows.deposit(outpoint), check);
  }

  /** Null if there is none yet, or if it has left the state and no indexer or operator proves it. */
  async withdrawal(id: number): Promise<api.Withdrawal | null> {
    const check = (told: api.Withdrawal, proven: rows.Rows) =>
      checkWithdrawal({ ...told, id }, proven, this.published);
    return this.#find(`withdrawals/${id}`, rows.withdrawal(id), check);
  }

  /**
   * Each is proven, and the last page's `has_archive` says whether any that has ended was left out.
   * A node could leave out one that is under way.
   */
  deposits(account: string, paging: Paging = {}): Promise<api.Page<api.Deposit>> {
    return this.#list(account, "deposits", paging, (page: api.Page<api.Deposit>, proven) => {
      const items = page.items.map((told) => checkDeposit(told, proven, this.published));
      checkNoneRepeated({ items, next_cursor: page.next_cursor }, paging.cursor);
      return { items };
    });
  }

  /**
   * Each is proven, and so is that none in the state is left out. The last page's `has_archive` says
   * whether an older one was.
   */
  withdrawals(account: string, paging: Paging = {}): Promise<api.WithdrawalPage> {
    return this.#list(account, "withdrawals", paging, (page: api.Page<api.Withdrawal>, proven) => {
      const asked = { key: keyOf(account, this.network), cursor: paging.cursor };
      const state_cursor = checkNoneLeftOut(page, proven, asked)?.toString() ?? null;
      const items = page.items.map((told) => checkWithdrawal(told, proven, this.published));
      return { items, state_cursor };
    });
  }

  #advice<T>(path: string, query: Record<string, unknown>, check: (answer: unknown) => T) {
    return this.quay.nodes.ask("read", async (node) => {
      const answer = await node.call(`/v1/bridge/${path}`, query);
      if (answer === null) throw new NoAnswer("it serves no bridge");
      return check(answer);
    });
  }

  async #proven(node: Node, path: string, query: Paging = {}) {
    const floor = this.quay.floor;
    const answer = await node.call(`/v1/bridge/${path}`, {
      ...query,
      min_height: floor,
      proof: true,
    });
    if (answer === null) return null;
    return { answer, proven: await this.checkRows(node, floor, answer.proof) };
  }

  /** The rows behind some crossings, from the state or the archive, in a proof that `node` gave. */
  async checkRows(node: Node, floor: number, proof: any): Promise<rows.Rows> {
    const [leaves, reads] = [proof.archived, proof.earlier ?? []];
    const isPadded = [leaves, reads].some((it) => !Array.isArray(it) || it.length > LEAVES_MAX);
    demand(!isPadded, "the proof has more than a page needs");
    const proven = await this.quay.check(node, floor, proof.keys, proof);
    const earlier = [];
    for (const read of reads) {
      earlier.push(await this.quay.check(node, 0, [rows.archive.key], read));
    }
    proven.addArchived(leaves, earlier);
    return proven;
  }

  async #find<T>(path: string, row: rows.Row<unknown>, check: (told: T, proven: rows.Rows) => T) {
    const lookUp = async (node: Node) => {
      const found = await this.#proven(node, path);
      return found && check(found.answer.item, found.proven);
    };
    const current = await this.quay.nodes.ask("read", async (node) => {
      const found = await lookUp(node);
      if (found) return found;
      if ((await this.quay.readFrom(node, [row])).get(row) === null) return null;
      throw new NoAnswer("it denies a row that it can prove");
    });
    return current ?? this.#indexers.ask(lookUp);
  }

  async #list<T extends { account: string; state: string }, Checked extends { items: T[] }>(
    account: string,
    kind: "deposits" | "withdrawals",
    { cursor, limit }: Paging,
    check: (page: api.Page<T>, proven: rows.Rows) => Checked,
  ): Promise<api.Page<T> & Checked> {
    const key = keyOf(account, this.network);
    const owner = accountOf(key, this.network);
    const placeOf = (at: string) => `${owner}/${kind}/${at}`;
    const before = cursor ? this.#walks.get(placeOf(cursor)) : undefined;
    const read = async (node: Node) => {
      const found = await this.#proven(node, `accounts/${owner}/${kind}`, { cursor, limit });
      if (!found) throw new NoAnswer("it serves no bridge");
      const { answer, proven } = found;
      const checked = check(answer, proven);
      const { items } = checked;
      const areOwn = items.every((item) => item.account === owner);
      demand(areOwn, "the page lists another account's crossing");
      const isFull =
        typeof answer.next_cursor === "string" &&
        answer.next_cursor !== "" &&
        items.length >= (limit ?? 1);
      demand(isFull || answer.next_cursor === null, "the page is cut short");
      const [height, keelchain_height] = [proven.header.height, tipOf(proven)];
      const walk = {
        seen: (before?.seen ?? 0) + items.filter((it) => ENDINGS.includes(it.state)).length,
        total: Math.max(before?.total ?? 0, proven.get(rows.finishedCounts(key))?.[kind] ?? 0),
      };
      const { next_cursor } = answer;
      const has_archive = answer.has_archive === true && (isFull || walk.seen === walk.total);
      return { page: { ...checked, next_cursor, has_archive, height, keelchain_height }, walk };
    };
    let partial = null as Awaited<ReturnType<typeof read>> | null;
    const whole = await this.#indexers.ask(async (node) => {
      const found = await read(node);
      if (!partial || partial.walk.seen < found.walk.seen) partial = found;
      return found.page.has_archive ? found : null;
    });
    const { page, walk } = whole ?? partial ?? (await this.quay.nodes.ask("read", read));
    if (page.next_cursor !== null) {
      this.#walks.delete(placeOf(page.next_cursor));
      this.#walks.set(placeOf(page.next_cursor), walk);
      if (this.#walks.size > WALKS_MAX) this.#walks.delete(this.#walks.keys().next().value!);
    }
    return page;
  }
}
