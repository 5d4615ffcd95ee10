// The signposts that operators post on Keelchain, from which a refund finds the addresses of every
// roster while Quay is down. Anyone can post one, so never take an address to *pay* from here.

import { hex } from "@scure/base";
import { RawTx } from "@scure/btc-signer";
import type { Hex, Public } from "../types.ts";
import type { Keelchain } from "./client.ts";
import { boardScript, isPoint, type Signpost, signpostOf } from "./scripts.ts";

const [OP_RETURN, SIGNPOST_BYTES] = [0x6a, 64];

function signpostIn({ script }: { script: Uint8Array }): Signpost[] {
  const [jointKey, rescueRoot] = [script.slice(2, 34), script.slice(34)];
  const isMemo = script[0] === OP_RETURN && script[1] === SIGNPOST_BYTES;
  return isMemo && rescueRoot.length === 32 && isPoint(jointKey) ? [{ jointKey, rescueRoot }] : [];
}

export class Board {
  #script?: Uint8Array;
  #postings = new Map<Hex, Signpost[]>();

  constructor(
    private readonly keelchain: Keelchain,
    private readonly published: Public,
  ) {}

  async read(): Promise<Signpost[]> {
    this.#script ??= boardScript(signpostOf(this.published.roster, this.published.settings.params));
    const postings = new Map<Hex, Signpost[]>();
    for (const { txid } of (await this.keelchain.scan([this.#script])).unspents) {
      const known = postings.get(txid) ?? this.#postings.get(txid);
      postings.set(txid, known ?? (await this.#fetch(txid)));
    }
    this.#postings = postings;
    return [...postings.values()].flat();
  }

  async #fetch(txid: Hex): Promise<Signpost[]> {
    const encoded = await this.keelchain.call<Hex>("getrawtransaction", [txid, 0]);
    return RawTx.decode(hex.decode(encoded)).outputs.flatMap(signpostIn);
  }
}
