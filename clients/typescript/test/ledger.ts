// Transfers in blocks that the vectors' founders certified, and indexers that list what a test likes.

import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import { after, type TestContext } from "node:test";
import { accountOf, Bridge, type TransferItem } from "../src/index.ts";
import { join, raw32, varint } from "../src/quay/codec.ts";
import { requestId } from "../src/quay/requests.ts";
import * as rows from "../src/quay/rows.ts";
import { pathOf } from "../src/quay/trie.ts";
import type { Header } from "../src/types.ts";
import { byTheFounders, forward, serve } from "./liar.ts";
import { vectors } from "./vectors.ts";

const { network } = vectors.parameters;
const [PAYER_KEY, SHOP_KEY] = network.sequencers as [string, string];
const ACCEPTED = Uint8Array.of(0, 0);
export const SHOP = accountOf(SHOP_KEY, network);

/** A transfer to the shop that is true to its id, at an indexer's `cursor`. */
export function transfer(
  cursor: string,
  amount: number,
  nonce = BigInt(amount),
  to = SHOP_KEY,
): TransferItem {
  const terms = { fee: 100, nonce: nonce as unknown as number, salt: 0, expiry_s: 1_800_000_000 };
  const action = { transfer: { to, amount, memo: "" } };
  return {
    ...{ kind: "transfer", cursor, height: parseInt(cursor), time_ms: 0, timeline: [] },
    ...{
      from: accountOf(PAYER_KEY, network),
      to: accountOf(to, network),
      amount,
      memo: "",
      ...terms,
    },
    ...{ nonce: Number(nonce), exact_nonce: nonce > 2n ** 53n ? String(nonce) : undefined },
    request: requestId({ account: PAYER_KEY, action, ...terms }),
  };
}

type Leaf = { path: Uint8Array; value: Uint8Array };

/** The root of a trie, and the siblings on the way to the `wanted` leaf. */
function trie(leaves: Leaf[], wanted: Uint8Array, depth = 0): [Uint8Array, string[]] {
  const node = (left: Uint8Array, right: Uint8Array, mark: number) =>
    sha256(join(left, right)).map((byte, nth) => (nth === 0 ? (byte & 0x7f) | mark : byte));
  if (leaves.length === 0) return [new Uint8Array(32), []];
  if (leaves.length === 1) return [node(leaves[0]!.path, sha256(leaves[0]!.value), 0x80), []];
  const sideOf = (path: Uint8Array) => (path[depth >> 3]! >> (7 - (depth & 7))) & 1;
  const half = (side: number) => leaves.filter(({ path }) => sideOf(path) === side);
  const [halves, own] = [[0, 1].map((it) => trie(half(it), wanted, depth + 1)), sideOf(wanted)];
  const siblings = [hex.encode(halves[1 - own]![0]), ...halves[own]![1]];
  return [node(halves[0]![0], halves[1]![0], 0), siblings];
}

function headAt(height: number, time_ms: number, roots: Partial<Header>) {
  const zero = "00".repeat(32);
  return byTheFounders(network.id, {
    ...{ height, parent: zero, time_ms, proposer: 0, body: zero, state_root: zero },
    ...{ state_bytes: 0, outcomes_root: zero, successor: null, ...roots },
  });
}

export function proofOf(id: string, landed: TransferItem[]) {
  const { height, time_ms = 0 } = landed.find((it) => it.request === id) ?? {};
  if (height === undefined) return null;
  const block = landed.filter((it) => it.height === height);
  const leaves = block.map(({ request }) => ({ path: pathOf(raw32(request)), value: ACCEPTED }));
  const [root, siblings] = trie(leaves, pathOf(raw32(id)));
  const head = headAt(height, time_ms, { outcomes_root: hex.encode(root) });
  const outcomes = [{ proof: { siblings, other: null } }];
  return { encoded_outcome: hex.encode(ACCEPTED), proof: { ancestors: [], head, outcomes } };
}

/** An indexer that lists `listed` two at a time, and can prove `landed`. */
export function indexer(
  context: TestContext,
  listed: TransferItem[],
  landed = listed,
  gaps: unknown[] = [],
  height = 99,
) {
  const rank = (cursor: string) =>
    cursor.split("-").reduce((sum, it) => sum * 1e6 + parseInt(it), 0);
  return serve(context, async ({ url }) => {
    const [, id] = /request\/(\w+)\/proof$/.exec(url.pathname) ?? [];
    if (id) return { status: proofOf(id, landed) ? 200 : 404, json: proofOf(id, landed) };
    const cursor = url.searchParams.get("cursor");
    const rest = listed.filter((it) => !cursor || rank(it.cursor) > rank(cursor));
    const items = cursor ? rest.slice(0, 2) : rest;
    const next_cursor = rest.length > items.length ? items.at(-1)!.cursor : null;
    return { status: 200, json: { items, next_cursor, height, gaps } };
  });
}

/** One URL, which passes each call on to the indexer that `pick` names, or drops it. */
export function balancer(context: TestContext, pick: (url: URL) => string | null) {
  return serve(context, async (call) => {
    const url = pick(call.url);
    return url === null ? null : forward(url, call);
  });
}

/** What the shop's row says after block `height`, and where rules 5 began. */
export interface Counted {
  height: number;
  firstHeight: number;
  count: number;
  sinceDay: number;
}

/** A Quay node that proves those rows, as they are at each call. */
export function quayNode(context: TestContext, counted: Counted) {
  return serve(context, async ({ url, body }) => {
    if (url.pathname !== "/v1/rows") return { status: 404, json: null };
    const { height, firstHeight, count, sinceDay } = counted;
    const values = new Map([
      [rows.account(SHOP_KEY).key, join(...[1, 0, sinceDay, count, 0, 0, 0].map(varint))],
      [rows.account(PAYER_KEY).key, Uint8Array.of(1, 0)],
      [rows.rulesBegan(5).key, varint(firstHeight)],
      [rows.deletedAccounts.key, varint(sinceDay * 86_400)],
    ]);
    const leafOf = (key: string) => ({ path: pathOf(hex.decode(key)), value: values.get(key)! });
    const leaves = [...values.keys()].map(leafOf);
    const proven = (JSON.parse(body) as string[]).map((key) => {
      const { path, value } = leafOf(key);
      return { value: hex.encode(value), proof: { siblings: trie(leaves, path)[1], other: null } };
    });
    const state_root = hex.encode(trie(leaves, leaves[0]!.path)[0]);
    return { status: 200, json: { head: headAt(height, 0, { state_root }), values: proven } };
  });
}

/** By this node, every block that a test's indexers list is from before rules 5. */
export const BEFORE_COUNTS = await quayNode({ after } as TestContext, {
  ...{ height: 99, firstHeight: 100, count: 0, sinceDay: 0 },
});

export function historyBy(node: string, ...index_urls: string[]) {
  const file = { ...vectors.parameters, quay_urls: [node], index_urls, keelchain_url: "" };
  return new Bridge(file).history;
}

export function historyAt(...index_urls: string[]) {
  return historyBy(BEFORE_COUNTS, ...index_urls);
}
