// The explorer's addresses, and what it says of each kind of thing.

import { type Item, type Listing, type PageType, swapTermsIn } from "@ferrybridge/client";
import type { Tone } from "../ui/parts.tsx";
import { coins, count, date } from "./format.ts";
import { invoiceInMemo } from "./invoice.ts";

export const TITLES: Record<PageType, string> = {
  account: "Quay account",
  address: "Keelchain address",
  transaction: "Keelchain transaction",
  request: "Quay request",
  deposit: "Deposit",
  withdrawal: "Withdrawal",
  block: "Quay block",
  keelchain_block: "Keelchain block",
};

export const FILTERS = {
  All: ["deposit", "withdrawal", "transfer", "lock", "claim", "challenge"],
  Deposits: ["deposit"],
  Withdrawals: ["withdrawal"],
  Payments: ["transfer", "lock"],
  Claims: ["claim", "challenge"],
} satisfies Record<string, Item["kind"][]>;

export type Filter = keyof typeof FILTERS;

/** Something that has a page. */
export type Name = { type: PageType; id: string | number };

/** All that a page shows follows from this, so its URL can be shared. */
export interface Place {
  name?: Name;
  search?: string;
  /** An invoice's code. */
  invoice?: string;
  filter?: Filter;
  cursor?: string;
}

export function hashOf({ name, ...rest }: Place): string {
  const given = Object.entries(rest).filter(([, value]) => value !== undefined);
  const query = new URLSearchParams(given).toString();
  return `#explorer${name ? `/${name.type}/${name.id}` : ""}${query && `?${query}`}`;
}

/** A chat or a mail program may have added a slash, or escaped the colon. */
function partsOf(hash: string): string[] | null {
  const parts = /^#explorer(?:\/(\w+)\/([\w:]+))?\/*(\?.*)?$/.exec(hash.replace(/%3A/gi, ":"));
  return parts && (!parts[1] || Object.hasOwn(TITLES, parts[1])) ? parts : null;
}

export function isPage(hash: string): boolean {
  return partsOf(hash) !== null;
}

export function placeOf(hash: string): Place {
  const [, type, id = "", query] = partsOf(hash) ?? [];
  const { search, invoice, filter = "", cursor } = Object.fromEntries(new URLSearchParams(query));
  return {
    name: type ? { type: type as PageType, id } : undefined,
    filter: Object.hasOwn(FILTERS, filter) ? (filter as Filter) : undefined,
    search,
    ...(invoice && { invoice }),
    cursor,
  };
}

/** Only the list of everything and an account's can be filtered. An account's has its refusals too. */
export function listingOf({ name, filter = "All", cursor }: Place): Listing {
  const isFiltered = !name || (name.type === "account" && filter !== "All");
  return { cursor, kind: isFiltered ? FILTERS[filter] : undefined };
}

type Standing = [status: string, tone: Tone];

const STATES: Record<string, Standing> = {
  "deposit waiting": ["Confirming", "busy"],
  "deposit unsweepable": ["Can't be accepted", "attention"],
  "deposit advanced": ["Paid early by a lender", "good"],
  "deposit swept": ["Entering the vault", "busy"],
  "deposit refunding": ["Being refunded", "attention"],
  "deposit reorged": ["Undone by a reorg", "attention"],
  "deposit minted": ["Arrived", "good"],
  "deposit refunded": ["Refunded", "neutral"],
  "deposit diverted": ["Spent by an unknown transaction", "attention"],
  "deposit lost": ["Lost", "attention"],
  "deposit forgotten": ["Left for its owner to refund", "attention"],
  "withdrawal waiting": ["Waiting to be paid", "busy"],
  "withdrawal mined": ["Confirming", "busy"],
  "withdrawal reclaiming": ["Being reclaimed", "attention"],
  "withdrawal paid": ["Paid", "good"],
  "withdrawal reclaimed": ["Taken back", "neutral"],
  "lock open": ["Waiting for its secret", "busy"],
  "lock overdue": ["Timed out: about to return", "attention"],
  "lock unlocked": ["Unlocked", "good"],
  "lock returned": ["Returned", "neutral"],
  "lock declined": ["Declined by its payee", "neutral"],
  "claim approved": ["Approved", "busy"],
  "claim released": ["Released", "busy"],
  "claim taken": ["Repaid", "good"],
  "claim cancelled": ["Cancelled", "neutral"],
  "claim unapproved": ["False claim", "bad"],
  "claim reorged": ["Undone by a reorg", "neutral"],
  "claim slashed": ["False: its bond was taken", "bad"],
  "keelchain_block seen": ["Seen by Quay", "busy"],
  "keelchain_block buried": ["Buried", "good"],
};

export function standing(kind: Item["kind"], state: string): Standing {
  return STATES[`${kind} ${state}`] ?? [state, "neutral"];
}

/** The title of a transfer that Quay made for another request, and what that request is called. */
const LEGS = {
  payment: ["Payment", "One of many, in"],
  lock: ["Locking", "Lock"],
  unlock: ["Unlocking", "Lock"],
  return: ["Return", "Lock"],
} as const;

const ADJUSTMENTS = {
  genesis: "Opening balance",
  fees: "A sequencer's fees",
  fee_returned: "Sweep fee returned",
  before_upgrade: "Fees, bonds and bounties before the upgrade",
  membership: "Bond, bounty or credit",
};

/** A fact with no value is left out. Quoted text is a stranger's. */
export type Fact = [
  label: string,
  value: string | Name | { quoted: string } | { invoice: string } | null,
];

export interface Description {
  title: string;
  name: Name;
  standing: Standing;
  facts: Fact[];
}

const named = (type: PageType) => (id: string | number | null) =>
  id === null ? null : { type, id };
const [account, address] = [named("account"), named("address")];
const [transaction, keelchainBlock] = [named("transaction"), named("keelchain_block")];
const some = (units: number | null) => (units === null ? null : coins(units));
const blocks = (waited: number | null) => (waited === null ? null : count(waited, "block"));
const claimant = (operator: number | null) => (operator === null ? "Quay" : `Operator ${operator}`);

/** The newest Keelchain block that the indexer's Quay has seen, and Keelchain's own, as far as known. */
export interface Sight {
  seen: number | null;
  tip: number | null;
  isStale: boolean;
  /** Whether Quay runs, and yet no coins cross. */
  isStill?: boolean;
}

/** What the ledgers add to an item, as far as they have answered. */
export interface Ending {
  wasCancelled?: boolean;
  /** What a deposit's Refund paid out. */
  refunded?: number;
}

/** What is said of an item on the page of `name`. */
export function describe(
  item: Item,
  sight?: Sight,
  name?: Name,
  ending: Ending = {},
): Description & { moved?: string } {
  const description = describeAlone(item, ending);
  const late = TIMEOUTS[`${item.kind} ${item.timeout}`];
  const isStuck = sight?.isStill && "state" in item && item.state === "waiting";
  const [status, tone] = late ?? (isStuck ? STUCK : description.standing);
  const isOld = sight?.isStale && (tone === "busy" || late);
  const standing: Standing = isOld
    ? [`${status}, as of block ${sight.seen}`, "neutral"]
    : [status, tone];
  return { ...description, standing, moved: name && movedFrom(name, item) };
}

const STUCK: Standing = ["Waiting for the bridge", "attention"];

const TIMEOUTS: Record<string, Standing> = {
  "deposit near": ["Too late to sweep: it will be refundable", "attention"],
  "deposit passed": ["Timed out: its owner can refund it", "attention"],
  "withdrawal passed": ["Timed out: its owner can reclaim it", "attention"],
};

/** A crossing stays on the pages of the block and the transaction that a reorg took from it. */
function movedFrom({ type, id }: Name, item: Item): string | undefined {
  if (item.kind !== "deposit" && item.kind !== "withdrawal") return undefined;
  const own = item.kind === "deposit" ? item : undefined;
  if (type === "keelchain_block" && ![own?.mined_height, item.txid_height].includes(Number(id))) {
    return "A reorg took it out of this block";
  }
  const txids = [own?.outpoint.replace(/:.*/, ""), item.txid];
  const isGone = type === "transaction" && !txids.includes(String(id).toLowerCase());
  return isGone ? "A reorg undid this transaction" : undefined;
}

function describeAlone(item: Item, { wasCancelled, refunded }: Ending): Description {
  switch (item.kind) {
    case "deposit": {
      const [got, isRefund] = [item.advanced ?? item.minted, item.state.startsWith("refund")];
      return {
        title: `Deposit of ${coins(item.value)}`,
        name: { type: "deposit", id: item.outpoint },
        standing: standing(item.kind, item.state),
        facts: [
          ["Payment", transaction(item.outpoint.replace(/:.*/, ""))],
          ["Mined in", keelchainBlock(item.mined_height)],
          ["Deposit address", address(item.address)],
          ["For", account(item.account)],
          ["It got", some(got)],
          ["Fee", some(got === null ? null : item.value - got)],
          ["It gave back", some(refunded ?? null)],
          ["The refund's fee", some(refunded === undefined ? null : item.value - refunded)],
          ["Waited", blocks(item.waited_blocks)],
          ["Lender", account(item.lender)],
          [isRefund ? "Refund" : "Into the vault", transaction(item.txid)],
        ],
      };
    }
    case "withdrawal":
      return {
        title: `Withdrawal of ${coins(item.amount)}`,
        name: { type: "withdrawal", id: item.id },
        standing:
          wasCancelled === undefined
            ? standing(item.kind, item.state)
            : [wasCancelled ? "Cancelled" : "Reclaimed", "neutral"],
        facts: [
          ["From", account(item.account)],
          ["To", address(item.address)],
          ["Fee", coins((item.state === "reclaimed" ? 0 : item.fee) + (item.request_fee ?? 0))],
          ["Request", named("request")(item.request)],
          ["Payout", transaction(item.txid)],
          ["Mined in", keelchainBlock(item.txid_height)],
          ["Waited", blocks(item.waited_blocks)],
        ],
      };
    case "transfer": {
      const [title, source] = (item.leg && LEGS[item.leg]) ?? ["Payment", ""];
      return {
        title: `${title} of ${coins(item.amount)}`,
        name: { type: "request", id: item.request },
        standing: ["Paid", "good"],
        facts: [
          ["From", item.leg === "unlock" || item.leg === "return" ? null : account(item.from)],
          ["To", item.leg === "lock" ? null : account(item.to)],
          [source, named("request")((source && item.key) || null)],
          invoiceInMemo(item.memo)
            ? ["Invoice", { invoice: item.memo }]
            : ["Sender's memo", item.memo ? { quoted: item.memo } : null],
          ["Fee", item.leg ? null : coins(item.fee)],
        ],
      };
    }
    case "lock": {
      const swap = swapTermsIn(item.memo);
      return {
        title: `${swap ? "Swap" : "Lock"} of ${coins(item.amount)}`,
        name: { type: "request", id: item.request },
        standing: standing(item.kind, item.state),
        facts: [
          ["From", account(item.from)],
          ["For", account(item.to)],
          ["Payer's memo", item.memo && !swap ? { quoted: item.memo } : null],
          [
            "Asks on Keelchain",
            swap && `${coins(swap.amount)}, ${count(swap.confirmations, "block")} deep`,
          ],
          ["From a coin of", transaction(swap && swap.coin.replace(/:.*/, ""))],
          ["Refundable after", keelchainBlock(swap && swap.refundHeight)],
          ["Hash", item.hash],
          ["Times out", item.timeout_s === null ? null : date(item.timeout_s * 1_000)],
          ["Times out at", keelchainBlock(item.timeout_height)],
          ["Secret", item.secret],
        ],
      };
    }
    case "request":
      return {
        title: `Request: ${item.action.replaceAll("_", " ")}`,
        name: { type: "request", id: item.request },
        standing: item.refusal === null ? ["Accepted", "good"] : ["Refused", "attention"],
        facts: [
          ["From", account(item.account)],
          ["Why", item.refusal],
          ["Fee", coins(item.fee)],
        ],
      };
    case "adjustment":
      return {
        title: `${ADJUSTMENTS[item.reason]}: ${coins(item.amount)} ${item.direction}`,
        name: { type: "account", id: item.account },
        standing: ["Final", "good"],
        facts: [],
      };
    case "claim":
      return {
        title: `${claimant(item.operator)} claims ${some(item.value) ?? "from the vault"}`,
        name: { type: "transaction", id: item.txid },
        standing: standing(item.kind, item.state),
        facts: [
          ["Lot", String(item.lot)],
          ["Ended by", transaction(item.spend_txid)],
          ["Bond lost", some(item.bond)],
          ["Reported by", account(item.reporter)],
        ],
      };
    case "challenge":
      return {
        title: `Challenge of ${claimant(item.operator)}'s claim`,
        name: { type: "transaction", id: item.txid },
        standing: ["The claim is dead", "good"],
        facts: [
          ["Claim", transaction(item.claim)],
          ["Lot", String(item.lot)],
          ["Mined in", keelchainBlock(item.mined_height)],
        ],
      };
    case "block":
      return {
        title: `Quay block ${item.height}`,
        name: { type: "block", id: item.height },
        standing: ["Final", "good"],
        facts: [
          ["Hash", item.digest],
          ["Proposed by", `Sequencer ${item.proposer}`],
          ["Holds", count(item.requests, "request")],
          ["Fees", coins(item.fees)],
          ["It had seen", keelchainBlock(item.keelchain_height)],
        ],
      };
    case "keelchain_block":
      return {
        title: `Keelchain block ${item.keelchain_height}`,
        name: { type: "keelchain_block", id: item.keelchain_height },
        standing: standing(item.kind, item.state),
        facts: [["Hash", item.hash]],
      };
  }
}
