// What a wallet's stream says, checked, and with what the wallet already knows left out.

import * as v from "valibot";
import { accountOf, keyOf } from "./accounts.ts";
import { checkHistory } from "./answers.ts";
import { checkDeposit, checkWithdrawal } from "./crossings.ts";
import { demand } from "./errors.ts";
import type { TransferItem } from "./history.ts";
import { bytes, hash, whole } from "./keelchain/rpc.ts";
import type { Node } from "./quay/nodes.ts";
import { OTHER_BRIDGE, suffixOf } from "./payment-cursors.ts";
import * as rows from "./quay/rows.ts";
import type { Reader } from "./reader.ts";
import type { Deposit, Header, Hex, Withdrawal } from "./types.ts";

export type Update = { kind: "deposit"; item: Deposit } | { kind: "withdrawal"; item: Withdrawal };

/** An output on Keelchain that no block has spent. */
export interface KeelchainCoin {
  outpoint: string;
  script: Hex;
  value: number;
  /** Null while it is in the mempool. */
  height: number | null;
  /** What spends it in the mempool. */
  spender: Hex | null;
}

/** The wallet has caught up with this block. The other fields are on the node's word. */
export interface Pulse {
  kind: "head";
  header: Header;
  /** The newest Keelchain block that Quay has seen. */
  keelchain_height: number;
  /** Keelchain's tip. It is null if the node doesn't tell of coins. */
  coins_height: number | null;
  /** Whether the node tells of payments, which only an indexer does. */
  has_payments: boolean;
}

export type News =
  | { kind: "balance"; balance: number }
  | { kind: "payment"; item: TransferItem }
  | Update
  /** Which of the wallet's scripts Quay looks out for is on the node's word. */
  | {
      kind: "bridge";
      roster: number;
      has_deep_reorg: boolean;
      open_scripts: Hex[];
      fast_scripts: Hex[];
    }
  /** On the relay's word. `is_whole` is false if there are over 1,000. */
  | { kind: "coins"; coins: KeelchainCoin[]; is_whole: boolean }
  /** Some may have been left out. Read that list from an indexer. */
  | { kind: "gap"; of: "payments" | "crossings" }
  | Pulse
  /** Save this to go on from here in another run. */
  | { kind: "cursor"; cursor: string }
  /** No node gives news just now. The next `head` says that one does again. */
  | { kind: "quiet"; error: unknown };

const COINS = v.object({
  coins: v.array(
    v.object({
      outpoint: v.pipe(v.string(), v.regex(/^[0-9a-f]{64}:\d{1,10}$/)),
      script: bytes,
      value: whole,
      height: v.nullable(whole),
      spender: v.nullable(hash),
    }),
  ),
  is_whole: v.boolean(),
});
const SCRIPTS = v.object({ open_scripts: v.array(bytes), fast_scripts: v.array(bytes) });
const GAP = v.object({ of: v.picklist(["payments", "crossings"]) });
const HEAD = v.object({
  keelchain_height: whole,
  coins_height: v.nullable(whole),
  has_payments: v.boolean(),
});
/** The encoded outcome of a transfer that was made. */
const ACCEPTED = "0000";

/** The block and the number in it at which a cursor stands in the history. */
function placeOf(cursor: string, { published }: Reader): [number, number] {
  const [, height, number, suffix = ""] =
    /^(\d{1,12})-(\d{1,8})(g\d{1,2})?(\.\d{1,20}){0,3}$/.exec(cursor) ?? [];
  demand(height && number, "no stream gave that cursor");
  demand(suffix === suffixOf(published), OTHER_BRIDGE);
  return [Number(height), Number(number)];
}

/** One account's place in its news. It outlasts any one stream. */
export class NewsChecker {
  readonly account: string;
  readonly #key: Hex;
  #cursor?: string;
  /** The last payment's place, or the cursor's if that is later. */
  #place: [number, number];
  /** The payments of that block, so that a node can't tell one again under another number. */
  #paid = new Set<Hex>();
  /** What was last said of each thing: by this stream, and by those before it. */
  #said = new Map<string, string>();
  #saidBefore = new Map<string, string>();
  /** This stream may prove nothing from below this block. */
  #floor = 0;

  constructor(
    private readonly bridge: Reader,
    account: string,
    cursor?: string,
  ) {
    this.#key = keyOf(account, bridge.network);
    this.account = accountOf(this.#key, bridge.network);
    this.#cursor = cursor;
    this.#place = cursor === undefined ? [0, 0] : placeOf(cursor, bridge);
  }

  /** Begins a stream, and returns what to ask it for. */
  open(): { min_height: string; cursor?: string } {
    this.#floor = this.bridge.quay.floor;
    [this.#saidBefore, this.#said] = [new Map([...this.#saidBefore, ...this.#said]), new Map()];
    return { min_height: String(this.#floor), ...(this.#cursor && { cursor: this.#cursor }) };
  }

  /** The news in one event. It throws if the event is false. */
  async *check(node: Node, event: { event?: string; data: string; id?: string }) {
    for await (const news of this.#proven(node, event.event, JSON.parse(event.data))) {
      if (this.#isNew(news)) yield news;
    }
    if (!event.id || event.id === this.#cursor) return;
    const place = placeOf(event.id, this.bridge);
    // A cursor from the future would hide every payment until then, at honest nodes too.
    if (place[0] > this.bridge.quay.floor) return;
    this.#advance(place);
    yield { kind: "cursor", cursor: (this.#cursor = event.id) } satisfies News as News;
  }

  async *#proven(node: Node, name: string | undefined, told: any): AsyncGenerator<News> {
    const { quay, published } = this.bridge;
    const reach = (proven: rows.Rows) => ((this.#floor = proven.header.height), proven);
    const read = async (...wanted: rows.Row<unknown>[]) => {
      const keys = wanted.map((it) => it.key);
      return reach(await quay.check(node, this.#floor, keys, told.proof));
    };
    if (name === "account") {
      const row = rows.account(this.#key);
      yield { kind: "balance", balance: (await read(row)).get(row)?.balance ?? 0 };
    } else if (name === "payments") {
      yield* this.#payments(node, told);
    } else if (name === "crossings") {
      const proven = reach(await this.bridge.checkRows(node, this.#floor, told.proof));
      const updates: Update[] = [];
      for (const it of told.deposits)
        updates.push({ kind: "deposit", item: checkDeposit(it, proven, published) });
      for (const it of told.withdrawals)
        updates.push({ kind: "withdrawal", item: checkWithdrawal(it, proven, published) });
      const areOwn = updates.every((it) => it.item.account === this.account);
      demand(areOwn, "the stream tells of another account's crossing");
      yield* updates;
    } else if (name === "bridge") {
      const proven = await read(rows.rosterId, rows.deepReorg);
      const [roster, has_deep_reorg] = [
        proven.get(rows.rosterId),
        proven.get(rows.deepReorg) !== null,
      ];
      demand(roster !== null, "this Quay has no bridge");
      yield { kind: "bridge", roster, has_deep_reorg, ...v.parse(SCRIPTS, told) };
    } else if (name === "coins") {
      yield { kind: "coins", ...v.parse(COINS, told) };
    } else if (name === "gap") {
      yield { kind: "gap", ...v.parse(GAP, told) };
    } else if (name === "head") {
      const { header } = await quay.check(node, 0, [], { head: told.head, values: [] });
      demand(
        this.#said.has("balance") && this.#said.has("bridge"),
        "the stream opened with no proof",
      );
      this.#saidBefore.clear();
      yield { kind: "head", header, ...v.parse(HEAD, told) };
    }
  }

  async *#payments(node: Node, { items, proofs }: any): AsyncGenerator<News> {
    checkHistory({ items });
    for (const item of items as TransferItem[]) {
      demand([item.from, item.to].includes(this.account), "the payment is another account's");
      const place = placeOf(item.cursor, this.bridge);
      demand(place[0] === item.height, "a payment's cursor is of another block");
      if (!this.#isAhead(place) || this.#paid.has(item.request)) continue;
      const isIt = (outcome: { id: Hex }) => outcome.id === item.request;
      const block = proofs.find((it: any) => it.outcomes.some(isIt));
      const proof = block && { ...block, outcomes: block.outcomes.filter(isIt) };
      const status = { encoded_outcome: ACCEPTED, reason: null, proof };
      if (await this.bridge.history.prove(item, block && { node, status })) {
        this.#advance(place);
        this.#paid.add(item.request);
        yield { kind: "payment", item };
      } else {
        yield { kind: "gap", of: "payments" };
      }
    }
  }

  #isAhead([height, number]: [number, number]): boolean {
    return (height - this.#place[0] || number - this.#place[1]) > 0;
  }

  #advance(place: [number, number]): void {
    if (place[0] > this.#place[0]) this.#paid.clear();
    if (this.#isAhead(place)) this.#place = place;
  }

  #isNew(news: News): boolean {
    const subject = subjectOf(news);
    if (subject === null) return true;
    const [before, now] = [
      this.#said.get(subject) ?? this.#saidBefore.get(subject),
      JSON.stringify(news),
    ];
    this.#said.set(subject, now);
    return now !== before || (news.kind === "coins" && !news.is_whole);
  }
}

/** What the news gives the state of, if it gives a state. */
function subjectOf(news: News): string | null {
  if (news.kind === "deposit") return news.item.outpoint;
  if (news.kind === "withdrawal") return String(news.item.id);
  return ["balance", "bridge", "coins"].includes(news.kind) ? news.kind : null;
}
