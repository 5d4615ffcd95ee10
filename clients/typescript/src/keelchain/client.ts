// Keelchain, through Bitcoin Core's JSON-RPC. The node is trusted to say what is mined.

import { hex } from "@scure/base";
import { RawTx } from "@scure/btc-signer";
import * as v from "valibot";
import { UNITS_PER_COIN } from "../amounts.ts";
import { jsonOf } from "../answers.ts";
import { KeelchainError } from "../errors.ts";
import type { Hex, Params } from "../types.ts";
import { type Answer, ANSWERS, type Method } from "./rpc.ts";
import { type Coin, outpointOf } from "./transactions.ts";

/** An output that no block has spent. */
export interface Unspent extends Coin {
  script: Hex;
  /** Null while it is in the mempool. */
  height: number | null;
  /** What spends it in the mempool. */
  spender: Hex | null;
}

export interface Spender {
  txid: Hex;
  isMined: boolean;
}

/** Strangers choose how many announcements and outputs there are, and a relay takes 384 KiB a call. */
const ITEMS_A_CALL = 1_000;

/** Room for 400,000 outputs in one scan, so that a flood of them doesn't easily stop a refund. */
const ANSWER_BYTES_MAX = 128 << 20;

/** As many outputs through a relay, and an end to one that never stops. */
const SCAN_PAGES_MAX = 100;
const SCAN_PAUSE_MS = 200;

/** Above this many times the normal rate, a wallet would rather wait than take its node's word. */
const FEE_RATE_TIMES_MAX = 100;
/** The least that nodes relay, in units for 1,000 vbytes. */
const FEE_RATE_MIN = 1_000;

/** Asks about a part of `items` at a time. */
async function inParts<T, A>(items: T[], ask: (part: T[]) => Promise<A>): Promise<A[]> {
  const answers = [];
  for (let first = 0; first < items.length; first += ITEMS_A_CALL) {
    answers.push(await ask(items.slice(first, first + ITEMS_A_CALL)));
  }
  return answers;
}

function partsOf(outpoint: string) {
  const [txid = "", vout] = outpoint.split(":");
  return { txid, vout: Number(vout) };
}

const descriptors = (scripts: Uint8Array[]) => [
  ...new Set(scripts.map((it) => `raw(${hex.encode(it)})`)),
];

export class Keelchain {
  readonly #url: string;

  /** `url` may be just a host and a port. */
  constructor(
    url: string,
    private readonly timeoutMs = 30_000,
  ) {
    this.#url = /^(https?:\/)?\//.test(url) ? url : `http://${url}`;
  }

  /** Any call. Unlike the methods below, it doesn't check the shape of the result. */
  async call<T>(method: string, params: unknown[] = []): Promise<T> {
    let [answer, status] = [undefined as any, 0];
    try {
      const response = await fetch(this.#url, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: JSON.stringify({ jsonrpc: "2.0", id: 0, method, params }),
        signal: AbortSignal.timeout(this.timeoutMs),
      });
      status = response.status;
      answer = await jsonOf(response, ANSWER_BYTES_MAX);
    } catch (cause) {
      const how =
        status === 0
          ? "doesn't answer"
          : status === 401
            ? "asks for a password"
            : `gave no JSON-RPC answer, with HTTP status ${status}`;
      throw new KeelchainError(`the Keelchain node at ${this.#url} ${how}`, { cause });
    }
    if (answer?.result !== undefined && !answer.error) return answer.result;
    const reason = (answer?.error ?? answer)?.message ?? `HTTP status ${status}`;
    throw new KeelchainError(`Keelchain refused ${method}: ${reason}`);
  }

  async #ask<M extends Method>(method: M, params: unknown[] = []): Promise<Answer<M>> {
    // Signing many coins can block the event loop while the node closes an idle connection, and `fetch`
    // then uses that connection and throws a TypeError. Every one of these methods is safe to repeat.
    const answer = await this.call(method, params).catch((error: Error) =>
      error.cause instanceof TypeError ? this.call(method, params) : Promise.reject(error),
    );
    const parsed = v.safeParse(ANSWERS[method], answer, { abortEarly: true });
    if (parsed.success) return parsed.output as Answer<M>;
    const field = v.getDotPath(parsed.issues[0]) ?? "its result";
    throw new KeelchainError(`Keelchain's answer to ${method} is malformed, at ${field}`);
  }

  height(): Promise<number> {
    return this.#ask("getblockcount");
  }

  /**
   * What gets into the next block, in units for 1,000 vbytes, up to a cap. If the node has no
   * estimate, it is the bridge's normal rate, or the least that the mempool takes if that is more.
   */
  async feeRate({ normal_fee_rate }: Pick<Params, "normal_fee_rate">): Promise<number> {
    // The network file gives the rate for 1,000 weight units.
    const normal = 4 * normal_fee_rate;
    const feerate =
      (await this.#ask("estimatesmartfee", [1])).feerate ??
      Math.max(normal, (await this.#ask("getmempoolinfo")).mempoolminfee);
    return Math.min(Math.max(feerate, FEE_RATE_MIN), FEE_RATE_TIMES_MAX * normal);
  }

  /** What a transaction in the mempool pays with its ancestors, in units for 1,000 vbytes. */
  async feeRatePaidBy(txid: Hex): Promise<number> {
    const { fees, ancestorsize } = await this.#ask("getmempoolentry", [txid]);
    return (1_000 * fees.ancestor) / ancestorsize;
  }

  /** What a transaction in the mempool pays, by itself and with its descendants. */
  async mempoolEntry(txid: Hex): Promise<{ fee: number; vbytes: number; descendantFee: number }> {
    const { fees, vsize } = await this.#ask("getmempoolentry", [txid]);
    return { fee: fees.base, vbytes: vsize, descendantFee: fees.descendant };
  }

  /** What a transaction and its unmined ancestors lack of `feeRate`, in units. A mined one lacks none. */
  async feeLacking(txid: Hex, feeRate: number): Promise<number> {
    const entry = await this.#ask("getmempoolentry", [txid]).catch((error: Error) => {
      if (!/not in mempool/i.test(error.message)) throw error;
    });
    if (!entry) return 0;
    return Math.max(0, Math.ceil((feeRate * entry.ancestorsize) / 1_000) - entry.fees.ancestor);
  }

  async send(transaction: Hex): Promise<void> {
    await this.#ask("sendrawtransaction", [transaction]);
  }

  /** A transaction in a block or in the mempool. */
  async transaction(txid: Hex) {
    const found = await this.#ask("getrawtransaction", [txid, 1]);
    try {
      return { ...RawTx.decode(hex.decode(found.hex)), confirmations: found.confirmations };
    } catch (cause) {
      throw new KeelchainError(`what Keelchain gives for ${txid} is no transaction`, { cause });
    }
  }

  /** How deep a transaction is. It is null if neither a block nor the mempool has it. */
  confirmations(txid: Hex): Promise<number | null> {
    return this.transaction(txid).then(
      (found) => found.confirmations,
      (error) =>
        /No such mempool or blockchain/.test(error.message) ? null : Promise.reject(error),
    );
  }

  /** The mined outputs of these scripts, from `valueMin` up, and a height that the chain had reached. */
  async scan(
    scripts: Uint8Array[],
    valueMin = 0,
  ): Promise<{ height: number; unspents: Unspent[] }> {
    const scans = await inParts(descriptors(scripts), (part) => this.#scanPages(part, valueMin));
    const found = scans.flatMap((scan) => scan.unspents).filter((it) => it.amount >= valueMin);
    const spenders = await this.spenders(found.map(outpointOf));
    const unspents = found.map(({ txid, vout, amount, height, scriptPubKey }, position) => {
      const spender = spenders[position]?.txid ?? null;
      return { txid, vout, value: amount, script: scriptPubKey, height, spender };
    });
    return { height: scans[0]?.height ?? (await this.height()), unspents };
  }

  /** What spends each outpoint, in a block or in the mempool. */
  async spenders(outpoints: string[]): Promise<(Spender | undefined)[]> {
    // Unless told, a node with no index of spenders looks only in its mempool, and doesn't say so.
    const ask = (part: string[]) =>
      this.#ask("gettxspendingprevout", [part.map(partsOf), { mempool_only: false }]);
    const told = new Map((await inParts(outpoints, ask)).flat().map((it) => [outpointOf(it), it]));
    return outpoints.map((outpoint) => {
      const it = told.get(outpoint);
      if (!it) throw new KeelchainError(`Keelchain didn't say what spends ${outpoint}`);
      return it.spendingtxid ? { txid: it.spendingtxid, isMined: !!it.blockhash } : undefined;
    });
  }

  /** This output, if a block or the mempool has it and neither spends it. */
  async unspent(outpoint: string): Promise<(Coin & { script: Hex }) | null> {
    const { txid, vout } = partsOf(outpoint);
    const found = await this.#ask("gettxout", [txid, vout, true]);
    return found && { txid, vout, value: found.value, script: found.scriptPubKey.hex };
  }

  /** A relay answers a large scan in pages. Outputs that were mined after the first are left out. */
  async #scanPages(part: string[], valueMin: number) {
    const least = valueMin > 0 && { amount_min: valueMin / UNITS_PER_COIN };
    let page = await this.#scanPage(["start", part]);
    const { height, unspents } = page;
    for (let pages = 1; page.next_after; pages++) {
      if (pages === SCAN_PAGES_MAX) throw new KeelchainError("A scan has too many pages");
      page = await this.#scanPage(["start", part, { ...page.next_after, ...least }]);
      for (const found of page.unspents) if (found.height <= height) unspents.push(found);
    }
    const [asked, outpoints] = [new Set(part), new Set(unspents.map(outpointOf))];
    if (
      outpoints.size === unspents.length &&
      unspents.every((it) => asked.has(`raw(${it.scriptPubKey})`))
    )
      return { height, unspents };
    throw new KeelchainError("Keelchain's scan repeats an output, or has one of another script");
  }

  /** Core runs one scan at a time, and anyone who shares the node can abort that. */
  async #scanPage(params: unknown[]): Promise<Answer<"scantxoutset">> {
    for (const deadline = Date.now() + this.timeoutMs; Date.now() < deadline;) {
      const page = await this.#ask("scantxoutset", params).catch((error) => {
        if (!/Scan already in progress/i.test(error.message)) throw error;
      });
      if (page?.success) return page;
      await new Promise((resolve) => setTimeout(resolve, SCAN_PAUSE_MS * (0.5 + Math.random())));
    }
    throw new KeelchainError("Keelchain finished no scan in time: it is busy with another");
  }

  /** Payments to these scripts that wait in the mempool. */
  async unconfirmed(scripts: Uint8Array[]): Promise<Unspent[]> {
    const answers = await inParts(descriptors(scripts), (part) =>
      this.#ask("getdescriptoractivity", [[], part, true]),
    );
    const activity = answers.flatMap((answer) => answer.activity);
    const received = activity.filter((entry) => entry.type === "receive");
    const spenders = await this.spenders(received.map(outpointOf));
    return received.map(({ txid, vout, amount, output_spk: { hex: script } }, at) => {
      const spender = spenders[at]?.txid ?? null;
      return { txid, vout, value: amount, script, height: null, spender };
    });
  }
}
