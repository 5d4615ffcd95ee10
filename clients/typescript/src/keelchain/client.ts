// Keelchain, through Bitcoin Core's JSON-RPC. The node is trusted to say what is mined.

import { hex } from "@scure/base";
import type { Transaction } from "@scure/btc-signer";
import { UNITS_PER_COIN } from "../amounts.ts";
import { jsonOf } from "../answers.ts";
import { KeelchainError, messageOf } from "../errors.ts";
import type { Hex } from "../types.ts";
import type { Coin } from "./transactions.ts";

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

/** Strangers choose how many announcements and outputs there are, and a relay takes 256 KiB a call. */
const ITEMS_A_CALL = 1_000;

/** Room for 400,000 outputs in one scan, so that a flood of them doesn't easily stop a refund. */
const ANSWER_BYTES_MAX = 128 << 20;

/** As many outputs through a relay, and an end to one that never stops. */
const SCAN_PAGES_MAX = 100;

interface ScanPage {
  height: number;
  unspents: { txid: Hex; vout: number; amount: number; height: number; scriptPubKey: Hex }[];
  /** What to ask a relay for next. A node never gives it. */
  next_after?: unknown;
}

/** A hundred times the normal rate. Above it a wallet would rather wait than take its node's word. */
const FEE_RATE_MAX = 1_000_000;

/** Asks about a part of `items` at a time. */
async function inParts<T, A>(items: T[], ask: (part: T[]) => Promise<A>): Promise<A[]> {
  const answers = [];
  for (let first = 0; first < items.length; first += ITEMS_A_CALL) {
    answers.push(await ask(items.slice(first, first + ITEMS_A_CALL)));
  }
  return answers;
}

function partsOf(outpoint: string) {
  const [txid, vout] = outpoint.split(":");
  return { txid, vout: Number(vout) };
}

const units = (coins: number) => Math.round(coins * UNITS_PER_COIN);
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

  async call<T>(method: string, params: unknown[] = []): Promise<T> {
    let answer;
    try {
      const response = await fetch(this.#url, {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: JSON.stringify({ jsonrpc: "2.0", id: 0, method, params }),
        signal: AbortSignal.timeout(this.timeoutMs),
      });
      answer = await jsonOf(response, ANSWER_BYTES_MAX);
    } catch (error) {
      throw new KeelchainError(`Keelchain gave no answer at ${this.#url}: ${messageOf(error)}`);
    }
    if (answer?.result !== undefined && !answer.error) return answer.result;
    throw new KeelchainError(`Keelchain refused ${method}: ${(answer?.error ?? answer)?.message}`);
  }

  height(): Promise<number> {
    return this.call("getblockcount");
  }

  /** What gets into the next block, in units for 1,000 vbytes, up to a cap. */
  async feeRate(): Promise<number> {
    const { feerate } = await this.call<{ feerate: number }>("estimatesmartfee", [1]);
    return Math.min(units(feerate), FEE_RATE_MAX);
  }

  send(transaction: Transaction): Promise<Hex> {
    return this.call("sendrawtransaction", [hex.encode(transaction.extract())]);
  }

  /** The mined outputs of these scripts, from `valueMin` up, and a height that the chain had reached. */
  async scan(
    scripts: Uint8Array[],
    valueMin = 0,
  ): Promise<{ height: number; unspents: Unspent[] }> {
    const scans = await inParts(descriptors(scripts), (part) => this.#scanPages(part));
    const found = scans
      .flatMap((scan) => scan.unspents)
      .filter((it) => units(it.amount) >= valueMin);
    const spenders = await this.spenders(found.map(({ txid, vout }) => `${txid}:${vout}`));
    const unspents = found.map(({ txid, vout, amount, height, scriptPubKey }, position) => {
      const spender = spenders[position]?.txid ?? null;
      return { txid, vout, value: units(amount), script: scriptPubKey, height, spender };
    });
    return { height: scans[0]?.height ?? (await this.height()), unspents };
  }

  /** What spends each outpoint, in a block or in the mempool. */
  async spenders(outpoints: string[]): Promise<(Spender | undefined)[]> {
    const ask = (part: string[]) =>
      this.call<{ spendingtxid?: Hex; blockhash?: Hex }[]>("gettxspendingprevout", [
        part.map(partsOf),
      ]);
    return (await inParts(outpoints, ask))
      .flat()
      .map((it) =>
        it?.spendingtxid ? { txid: it.spendingtxid, isMined: !!it.blockhash } : undefined,
      );
  }

  /** Whether a block or the mempool has this output, and neither spends it. */
  async isUnspent(outpoint: string): Promise<boolean> {
    const { txid, vout } = partsOf(outpoint);
    return (await this.call("gettxout", [txid, vout, true])) !== null;
  }

  /** A relay answers a large scan in pages. Outputs that were mined after the first are left out. */
  async #scanPages(part: string[]): Promise<ScanPage> {
    let page = await this.call<ScanPage>("scantxoutset", ["start", part]);
    const { height, unspents } = page;
    for (let pages = 1; page.next_after; pages++) {
      if (pages === SCAN_PAGES_MAX) throw new KeelchainError("A scan has too many pages");
      page = await this.call<ScanPage>("scantxoutset", ["start", part, page.next_after]);
      for (const found of page.unspents) if (found.height <= height) unspents.push(found);
    }
    return { height, unspents };
  }

  /** Payments to these scripts that wait in the mempool. */
  async unconfirmed(scripts: Uint8Array[]): Promise<Unspent[]> {
    type Entry = {
      type: string;
      txid: Hex;
      vout: number;
      amount: number;
      output_spk: { hex: Hex };
    };
    const answers = await inParts(descriptors(scripts), (part) =>
      this.call<{ activity: Entry[] }>("getdescriptoractivity", [[], part, true]),
    );
    const activity = answers.flatMap((answer) => answer.activity);
    const received = activity.filter((entry) => entry.type === "receive");
    return received.map(({ txid, vout, amount, output_spk: { hex: script } }) => {
      return { txid, vout, value: units(amount), script, height: null, spender: null };
    });
  }
}
