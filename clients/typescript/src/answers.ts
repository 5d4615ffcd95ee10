// What a node sends is anything at all, of any size, until it has been through here.

import { type DepositChoices, sweepFeeMax } from "./deposit-terms.ts";
import { demand } from "./errors.ts";
import type { DepositQuote, Limits, Public, WithdrawalQuote } from "./types.ts";

/** Counted as it is unpacked. A full page of crossings with its proofs is under a quarter of this. */
const ANSWER_BYTES_MAX = 4 << 20;
/** An empty object takes 3 bytes of text and 20 times that in memory, so those are counted too. */
const BYTES_A_CONTAINER = 32;
const ALL_UNITS = 21e14;
const [BRACKET, BRACE] = [0x5b, 0x7b];

/**
 * A body's text, piece by piece. Past `bytesMax` it hangs up, and throws a `ProofError`. A reader of a
 * stream passes true to `next` when it has let go of what came before, and the count starts again.
 */
export async function* textOf(
  response: Response,
  bytesMax = ANSWER_BYTES_MAX,
): AsyncGenerator<string, void, boolean | undefined> {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  let [bytes, containers] = [0, 0];
  try {
    for (let read; reader && !(read = await reader.read()).done;) {
      bytes += read.value.length;
      for (const byte of read.value) if (byte === BRACKET || byte === BRACE) containers++;
      demand(Math.max(bytes, containers * BYTES_A_CONTAINER) <= bytesMax, "its answer is too long");
      if (yield decoder.decode(read.value, { stream: true })) [bytes, containers] = [0, 0];
    }
  } finally {
    void reader?.cancel().catch(() => {});
  }
}

/** As `response.json()`, but no answer can exhaust the program's memory. */
export async function jsonOf(response: Response, bytesMax?: number): Promise<any> {
  let text = "";
  for await (const piece of textOf(response, bytesMax)) text += piece;
  return JSON.parse(text);
}

export function isWhole(value: unknown): value is number {
  return Number.isSafeInteger(value) && (value as number) >= 0;
}

/** These whole numbers and flags of an answer, and nothing else of it. */
function figures<N extends string, F extends string>(
  answer: any,
  numbers: readonly N[],
  flags: readonly F[],
): { [Name in N | F]: Name extends N ? number : boolean } {
  numbers.forEach((name) => demand(isWhole(answer[name]), `${name} is no whole number`));
  flags.forEach((name) => demand(typeof answer[name] === "boolean", `${name} is no flag`));
  return Object.fromEntries([...numbers, ...flags].map((name) => [name, answer[name]])) as any;
}

/** As {@link figures}, but each may be null. */
function figuresOrNull<N extends string, F extends string>(
  answer: any,
  numbers: readonly N[],
  flags: readonly F[],
): { [Name in N | F]: (Name extends N ? number : boolean) | null } {
  const isGiven = (name: string) => answer[name] !== null;
  const nulls = Object.fromEntries([...numbers, ...flags].map((name) => [name, null]));
  return { ...nulls, ...figures(answer, numbers.filter(isGiven), flags.filter(isGiven)) } as any;
}

// In the next three, whatever the network file or the question settles is taken from there.

export function limitsIn(answer: unknown, { network, settings }: Public): Limits {
  const { burial_blocks, refund_blocks, reclaim_blocks } = settings.params;
  return {
    ...figures(answer, ["deposit_max", "withdrawal_max", "withdrawal_room", "finished_blocks"], []),
    ...figures(answer, ["page_max", "streams_max"], []),
    deposit_min: settings.deposit_min,
    withdrawal_min: settings.withdrawal_min,
    part_max: settings.batch_max,
    request_fee: network.fee,
    burial_blocks,
    refund_blocks,
    reclaim_blocks,
  };
}

export function depositQuoteIn(
  answer: unknown,
  amount: number,
  { settings }: Public,
  choices: DepositChoices = {},
): DepositQuote {
  const told = figures(
    answer,
    [
      "amount",
      "fee",
      "advance_fee",
      "fee_rate",
      "expected_blocks",
      "keelchain_height",
      "unswept_blocks",
    ],
    ["following_keelchain"],
  );
  demand(told.amount === amount, "the quote is for another amount");
  demand(Math.max(told.fee, told.advance_fee) <= amount, "a fee is more than the deposit");
  return {
    ...told,
    ...figuresOrNull(answer, ["blocks_since_sweep", "fast_blocks"], ["operators_signing"]),
    fee_max: sweepFeeMax(amount, choices),
    minted: amount - told.fee,
    refund_blocks: settings.params.refund_blocks,
  };
}

export function withdrawalQuoteIn(
  answer: unknown,
  amount: number,
  { network, settings }: Public,
): WithdrawalQuote {
  const waits = ["expected_blocks", "first_amount", "first_blocks", "final_blocks"] as const;
  const told = figures(
    answer,
    ["amount", "fee", "fee_rate", "keelchain_height", "unpaid_blocks", ...waits],
    ["following_keelchain"],
  );
  demand(told.amount === amount, "the quote is for another amount");
  demand(told.fee <= ALL_UNITS, "the fee is more than all the coins there are");
  demand(told.first_amount <= amount, "more than the amount would arrive first");
  return {
    ...told,
    ...figuresOrNull(answer, ["blocks_since_payout", "promised_blocks"], ["operators_paying"]),
    request_fee: network.fee,
    total: amount + told.fee + network.fee,
    parts: Math.ceil(amount / settings.batch_max),
    reclaim_blocks: settings.params.reclaim_blocks,
  };
}

const LISTS = /^(items|gaps|matches|buckets|timeline)$/;
const GROUPS = /^(subject|deposits|withdrawals|transfers|wait_blocks)$/;
const NUMBERS =
  /(^|_)(height|ms|blocks)$|^(value|amount|fees?|minted|advanced|nonce|salt|expiry_s|timeout_s|operator|lot|bond|proposer|requests|count|volume|refunds|reclaims|median|p95|max)$/;
const TEXTS =
  /^(kind|type|state|(next_)?cursor|outpoint|account|address|(spend_)?txid|lender|request|from|to|memo|action|refusal|reporter|claim|digest|hash|cause|timeout|reason|direction|key|leg|secret)$/;
const OPTIONAL =
  /^(subject|wait(ed)?_blocks|next_cursor|address|(mined|txid)_height|(spend_)?txid|minted|advanced|lender|request|refusal|operator|value|bond|reporter|key|timeout_(s|height)|secret)$/;

/** In an indexer's history a field has one type wherever it is, so its name says which. */
export function checkHistory(answer: unknown): void {
  demand(typeof answer === "object" && answer && !Array.isArray(answer), "an entry is no object");
  for (const [name, value] of Object.entries(answer)) {
    const fits = (holds: boolean) => demand(holds, `the indexer's ${name} is of the wrong type`);
    if (value === null && OPTIONAL.test(name)) continue;
    if (LISTS.test(name)) (fits(Array.isArray(value)), value.forEach(checkHistory));
    else if (GROUPS.test(name)) checkHistory(value);
    else if (NUMBERS.test(name)) fits(Number.isInteger(value) && value >= 0);
    else if (TEXTS.test(name)) fits(typeof value === "string");
    else if (name === "change") fits(Number.isSafeInteger(value));
    else if (name === "exact_nonce") fits(typeof value === "string" && /^\d{1,20}$/.test(value));
    else if (name === "id") fits("type" in answer ? typeof value === "string" : isWhole(value));
  }
}
