// The signposts that operators post on Keelchain, from which a refund finds the addresses of every
// roster while Quay is down. Anyone can post one, so never take an address to *pay* from here.

import { hex } from "@scure/base";
import { RawTx } from "@scure/btc-signer";
import type { Hex, Public } from "../types.ts";
import type { Keelchain } from "./client.ts";
import { boardScript, isPoint, type Signpost, signpostOf } from "./scripts.ts";

const [OP_RETURN, SIGNPOST_BYTES] = [0x6a, 64];

/** What a posting must pay the board, in the output before its signpost. */
export const POSTING_PRICE = 100_000;

export interface Posting {
  signpost: Signpost;
  /** How many blocks deep it is. */
  depth: number;
}

function signpostIn({ script }: { script: Uint8Array }): Signpost | null {
  const [jointKey, rescueRoot] = [script.slice(2, 34), script.slice(34)];
  const isMemo = script[0] === OP_RETURN && script[1] === SIGNPOST_BYTES;
  return isMemo && rescueRoot.length === 32 && isPoint(jointKey) ? { jointKey, rescueRoot } : null;
}

export class Board {
  #script?: Uint8Array;
  /** What each output holds, of the transactions that paid the price. */
  #makers = new Map<Hex, (Signpost | null)[]>();

  constructor(
    private readonly keelchain: Keelchain,
    private readonly published: Public,
  ) {}

  async read(): Promise<Posting[]> {
    this.#script ??= boardScript(signpostOf(this.published.roster, this.published.settings.params));
    const { height: tip, unspents } = await this.keelchain.scan([this.#script], POSTING_PRICE);
    const [makers, postings] = [new Map<Hex, (Signpost | null)[]>(), [] as Posting[]];
    for (const { txid, vout, height } of unspents) {
      const outputs = makers.get(txid) ?? this.#makers.get(txid) ?? (await this.#fetch(txid));
      makers.set(txid, outputs);
      const signpost = outputs[vout + 1];
      if (signpost && height !== null) postings.push({ signpost, depth: tip - height + 1 });
    }
    this.#makers = makers;
    return postings;
  }

  async #fetch(txid: Hex): Promise<(Signpost | null)[]> {
    const encoded = await this.keelchain.call<Hex>("getrawtransaction", [txid, 0]);
    return RawTx.decode(hex.decode(encoded)).outputs.map(signpostIn);
  }
}
