// A Keelchain node in memory, with Bitcoin Core's answers. It checks no signature.

import type { TestContext } from "node:test";
import { hex } from "@scure/base";
import { RawTx, Transaction } from "@scure/btc-signer";
import { Bridge, Keys, newMnemonic, scriptHexOf } from "../src/index.ts";
import { memoryStorage } from "../src/storage.ts";
import { type Answer, serve } from "./liar.ts";
import { vectors } from "./vectors.ts";

export const keys = Keys.fromMnemonic(newMnemonic());
export const shop = Keys.fromMnemonic(newMnemonic()).address;
export const { params } = vectors.parameters.settings;

export interface Tx {
  txid: string;
  raw: string;
  coins: string[];
  outputs: { script: string; units: number }[];
}

export class Chain {
  blocks: Tx[][] = [];
  mempool: Tx[] = [];
  /** All that was ever sent, which any miner may have kept. */
  readonly seen: Tx[] = [];
  estimate: unknown = { feerate: 0.0001, blocks: 1 };
  /** Answers in the node's place, unless it gives undefined. `carryOut` does what the node would. */
  meddle: (method: string, carryOut: () => Answer) => Answer | null | undefined = () => undefined;
  #gifts = 0;

  /** A stranger's payment, in a block of its own. */
  give(amounts: number[], address = keys.address): Tx {
    const outputs = amounts.map((units) => ({ script: scriptHexOf(address), units }));
    const txid = (++this.#gifts).toString(16).padStart(64, "0");
    const input = {
      txid: hex.decode(txid),
      index: 0,
      finalScriptSig: new Uint8Array(),
      sequence: 0,
    };
    const paid = outputs.map((it) => ({ script: hex.decode(it.script), amount: BigInt(it.units) }));
    const raw = RawTx.encode({
      version: 2,
      lockTime: 0,
      inputs: [input],
      outputs: paid,
      segwitFlag: false,
      witnesses: undefined,
    });
    this.blocks.push([{ txid, raw: hex.encode(raw), coins: [], outputs }]);
    return this.blocks.at(-1)![0]!;
  }

  mine(blocks = 1): void {
    while (blocks-- > 0) this.blocks.push(this.mempool.splice(0));
  }

  /** Replaces the newest blocks with empty ones, and loses their transactions and the mempool's. */
  reorg(depth: number): void {
    this.blocks.fill([], this.blocks.length - depth).push([]);
    this.mempool = [];
  }

  /** Empties the mempool, and mines whichever of these are valid. */
  mineKept(kept: Tx[]): void {
    this.mempool = [];
    for (const tx of kept) if (this.#isValid(tx)) this.mempool.push(tx);
    this.mine();
  }

  /** The amounts that blocks pay to `address`. */
  paidTo(address: string): number[] {
    const outputs = this.blocks.flat().flatMap((it) => it.outputs);
    return outputs.filter((it) => it.script === scriptHexOf(address)).map((it) => it.units);
  }

  feeOf({ coins, outputs }: Tx): number {
    const sum = (all: { units: number }[]) => all.reduce((sum, it) => sum + it.units, 0);
    return sum(coins.map((it) => this.#output(it)!)) - sum(outputs);
  }

  #all = () => [...this.blocks.flat(), ...this.mempool];
  #spender = (coin: string) => this.#all().find((it) => it.coins.includes(coin));
  #isValid = (tx: Tx) => tx.coins.every((it) => this.#output(it) && !this.#spender(it));
  #heightOf = (tx: Tx) => this.blocks.findIndex((it) => it.includes(tx)) + 1;

  #output(coin: string) {
    const [txid, vout] = coin.split(":");
    return this.#all().find((it) => it.txid === txid)?.outputs[Number(vout)];
  }

  #paying(txs: Tx[], descriptors: string[]) {
    return txs
      .flatMap((tx) => tx.outputs.map((it, vout) => ({ ...it, tx, txid: tx.txid, vout })))
      .filter((it) => descriptors.includes(`raw(${it.script})`));
  }

  readonly methods: Record<string, (...given: any[]) => unknown> = {
    getblockcount: () => this.blocks.length,
    estimatesmartfee: () => this.estimate,
    getmempoolinfo: () => ({ mempoolminfee: 0.00001 }),
    scantxoutset: (_, descriptors) => {
      const spent = new Set(this.blocks.flat().flatMap((it) => it.coins));
      const unspents = this.#paying(this.blocks.flat(), descriptors)
        .filter(({ txid, vout }) => !spent.has(`${txid}:${vout}`))
        .map(({ tx, txid, vout, units, script }) => {
          const height = this.#heightOf(tx);
          return { txid, vout, amount: units / 1e8, scriptPubKey: script, height };
        });
      return { success: true, height: this.blocks.length, unspents };
    },
    getdescriptoractivity: (_, descriptors) => ({
      activity: this.#paying(this.mempool, descriptors).map(({ txid, vout, units, script }) => {
        return { type: "receive", txid, vout, amount: units / 1e8, output_spk: { hex: script } };
      }),
    }),
    gettxspendingprevout: (asked: { txid: string; vout: number }[]) =>
      asked.map((it) => {
        const spender = this.#spender(`${it.txid}:${it.vout}`);
        const blockhash = spender && this.#heightOf(spender) ? "55".repeat(32) : undefined;
        return { ...it, spendingtxid: spender?.txid, blockhash };
      }),
    gettxout: (txid, vout) => {
      const output = !this.#spender(`${txid}:${vout}`) && this.#output(`${txid}:${vout}`);
      return output ? { value: output.units / 1e8, scriptPubKey: { hex: output.script } } : null;
    },
    getrawtransaction: (txid) => {
      const tx = this.#all().find((it) => it.txid === txid);
      if (!tx) throw new Error("No such mempool or blockchain transaction");
      const height = this.#heightOf(tx);
      return { hex: tx.raw, confirmations: height ? this.blocks.length - height + 1 : undefined };
    },
    getmempoolentry: (txid) => {
      const family = new Set(this.mempool.filter((it) => it.txid === txid));
      if (family.size === 0) throw new Error("Transaction not in mempool");
      let [ancestorsize, fee] = [0, 0];
      for (const tx of family) {
        ancestorsize += Transaction.fromRaw(hex.decode(tx.raw)).vsize;
        fee += this.feeOf(tx);
        for (const parent of this.mempool)
          if (tx.coins.some((coin) => coin.startsWith(parent.txid))) family.add(parent);
      }
      return { ancestorsize, fees: { ancestor: fee / 1e8 } };
    },
    sendrawtransaction: (raw) => {
      const { inputs, outputs } = RawTx.decode(hex.decode(raw));
      const tx = {
        txid: Transaction.fromRaw(hex.decode(raw), { allowUnknownInputs: true }).id,
        raw,
        coins: inputs.map((it) => `${hex.encode(it.txid)}:${it.index}`),
        outputs: outputs.map((it) => ({ script: hex.encode(it.script), units: Number(it.amount) })),
      };
      this.seen.push(tx);
      if (tx.outputs.some((it) => it.units < 294)) throw new Error("dust");
      if (this.#all().some((it) => it.txid === tx.txid)) return tx.txid;
      const isOutbid = (it: Tx) =>
        it.coins.some((coin) => tx.coins.includes(coin)) && this.feeOf(it) < this.feeOf(tx);
      this.mempool = this.mempool.filter((it) => !isOutbid(it));
      if (!this.#isValid(tx)) throw new Error("bad-txns-inputs-missingorspent");
      this.mempool.push(tx);
      return tx.txid;
    },
  };
}

/** A chain on which the user has these coins. Each `wallet()` is a new one on the same storage. */
export async function node(context: TestContext, coins = [3e8, 2e8]) {
  const [chain, storage] = [new Chain(), memoryStorage()];
  const gift = chain.give(coins);
  const keelchain_url = await serve(context, async ({ body }) => {
    const { method, params } = JSON.parse(body);
    const carryOut = () => {
      try {
        return { status: 200, json: { result: chain.methods[method]!(...params) } };
      } catch (error) {
        return { status: 200, json: { error: { code: -26, message: (error as Error).message } } };
      }
    };
    const answer = chain.meddle(method, carryOut);
    return answer === undefined ? carryOut() : answer;
  });
  const published = { ...vectors.parameters, quay_urls: [], keelchain_url };
  const bridge = () => new Bridge(published, { storage });
  const [first, second] = [`${gift.txid}:0`, `${gift.txid}:1`];
  return { chain, storage, bridge, wallet: () => bridge().wallet(keys), first, second };
}

/** What an outside wallet with the user's key makes of a PSBT. */
export function signedElsewhere(psbt: string): Uint8Array {
  const transaction = Transaction.fromPSBT(Buffer.from(psbt, "base64"));
  const spent = Array.from(
    { length: transaction.inputsLength },
    (_, at) => transaction.getInput(at).witnessUtxo!,
  );
  const [scripts, amounts] = [spent.map((it) => it.script), spent.map((it) => it.amount)];
  spent.forEach((_, at) => {
    const tapKeySig = keys.signPayment(
      transaction.preimageWitnessV1(at, scripts, 0, amounts),
      scripts[at],
    );
    transaction.updateInput(at, { tapKeySig }, true);
  });
  return transaction.toPSBT();
}
