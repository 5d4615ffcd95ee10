// A swap's Keelchain half: what has become of it, and keeping its transactions at the going rate.

import { hex } from "@scure/base";
import type { Addresses } from "../addresses.ts";
import { FerryError } from "../errors.ts";
import type { Keelchain, Unspent } from "../keelchain/client.ts";
import { scriptOf } from "../keelchain/scripts.ts";
import {
  type Coin,
  type Draft,
  feeAt,
  feeOf,
  outpointOf,
  type Output,
  payment,
  REPLACEABLE,
  signed,
} from "../keelchain/transactions.ts";
import type { Keys } from "../keys.ts";
import { hashOfSecret } from "../locks.ts";
import type { Params } from "../types.ts";
import type { Funding, Sending, Sight } from "./deciding.ts";
import {
  claimLeaf,
  fundingOutputs,
  isFundedBy,
  outputOf,
  refundLeaf,
  secretOf,
  type Swap,
} from "./swap.ts";
import { CLAIM_BLOCKS, UNLOCK_BLOCKS } from "./terms.ts";

/** The rate is doubled for this many blocks before a deadline, and from then on. */
const URGENT_BLOCKS = CLAIM_BLOCKS / 2;
/** How many more versions of a transaction are tried in a round, each a unit a vbyte dearer. */
const NUDGES_MAX = 16;
/** A unit a vbyte, in units for 1,000 vbytes. A replacement adds at least that. */
const RATE_STEP = 1_000;
/** A replacement pays at most this many times the normal rate, whatever a node says of its rival. */
const RATE_TIMES_MAX = 101;

type Rival = Awaited<ReturnType<Keelchain["mempoolEntry"]>>;

/** The transaction that spends `outpoint`, in a block or the mempool. */
async function spenderOf(keelchain: Keelchain, outpoint: string) {
  const [by] = await keelchain.spenders([outpoint]);
  if (!by) return null;
  const { confirmations: depth, ...transaction } = await keelchain.transaction(by.txid);
  return { txid: by.txid, depth, ...transaction };
}

export async function fundingOf(keelchain: Keelchain, swap: Swap): Promise<Funding> {
  const by = await spenderOf(keelchain, swap.coin);
  if (!by) return { is: "none" };
  const { txid, depth } = by;
  if (!isFundedBy(swap, by)) return { is: "displaced", txid, depth };
  const spend = await spenderOf(keelchain, `${txid}:0`);
  if (!spend) return { is: "made", txid, depth, spend };
  const at = spend.inputs.findIndex((it) => hex.encode(it.txid) === txid && it.index === 0);
  const first = spend.witnesses?.[at]?.[0];
  const secret = first?.length === 32 ? hex.encode(first) : null;
  return { is: "made", txid, depth, spend: { txid: spend.txid, depth: spend.depth, secret } };
}

/** The rate at which `draft` replaces `rival` and its descendants (BIP 125). */
function rateAbove({ fee, vbytes, descendantFee }: Rival, draft: Draft): number {
  const rates = [fee / vbytes, descendantFee / feeAt(RATE_STEP, draft)];
  return Math.ceil(Math.max(...rates)) * RATE_STEP + RATE_STEP;
}

export class SwapSender {
  constructor(
    private readonly bridge: { keelchain: Keelchain; params: Params },
    private readonly keys: Keys,
    private readonly addresses: Addresses,
    /** The wallet's confirmed coins that no swap or other payment has. */
    private readonly freeCoins: () => Promise<Coin[]>,
  ) {}

  /** Sends what is wanted, unless the mempool has it at the going rate. */
  async send(swap: Swap, { tip, funding }: Sight, wanted: Sending): Promise<void> {
    const { keelchain, params } = this.bridge;
    const made = funding.is === "made" ? funding : null;
    const output = wanted === "claim" || wanted === "refund" ? made!.txid : null;
    const deadline = swap.refundHeight + (wanted === "claim" ? 0 : UNLOCK_BLOCKS);
    const feeRate = (await keelchain.feeRate(params)) * (tip + URGENT_BLOCKS >= deadline ? 2 : 1);
    const waiting = await spenderOf(keelchain, output ? `${output}:0` : swap.coin);
    if (waiting?.depth) return;
    const rival = waiting && (await keelchain.mempoolEntry(waiting.txid));
    const isThere = {
      funding: !!made,
      cancellation: funding.is === "displaced",
      claim: !!made?.spend?.secret,
      refund: made?.spend?.secret === null,
    }[wanted];
    await this.addresses.load();
    // One of the wallet's own payments, or another swap's funding, cancels this as well.
    const paysOthers = waiting?.outputs.some(({ script }) => !this.addresses.has(script));
    if (isThere && wanted === "cancellation" && paysOthers) return;
    if (isThere && rival && rival.fee >= (feeRate * rival.vbytes) / RATE_STEP) return;
    const others = waiting?.inputs.map((it) => `${hex.encode(it.txid)}:${it.index}`) ?? [];
    const draftAt = output
      ? (rate: number) => this.#spendOf(swap, { txid: output, vout: 0, value: swap.amount }, rate)
      : await this.#drafter(swap, wanted === "funding" ? fundingOutputs(swap) : [], others);
    const needed = rival ? rateAbove(rival, draftAt(feeRate)) : 0;
    // A claim or a refund has a cap of its own, and must outbid whatever stands in its way.
    const most = output ? Infinity : RATE_TIMES_MAX * 4 * params.normal_fee_rate;
    const rate = Math.max(feeRate, Math.min(needed, most));
    for (let nudges = 0; ; nudges++) {
      const transaction = await signed(this.keys, draftAt(rate + nudges * RATE_STEP));
      try {
        return await keelchain.send(transaction.hex);
      } catch (error) {
        // A reorg can drop a transaction for good, and another fee makes another transaction.
        if (nudges === NUDGES_MAX || !/^Keelchain refused/.test((error as Error).message))
          throw error;
      }
    }
  }

  /** What the swap's funding would pay miners now. It throws if the wallet can't make one. */
  async fundingFee(swap: Swap): Promise<number> {
    const draftAt = await this.#drafter(swap, fundingOutputs(swap), []);
    return feeOf(draftAt(await this.bridge.keelchain.feeRate(this.bridge.params)));
  }

  /** The first of `free` that a funding of `amount` can begin with: it is enough alone, or is buried. */
  async ableToFund(free: Coin[], amount: number): Promise<Coin | undefined> {
    const { height, unspents } = await this.addresses.scan();
    const buried = new Set(unspents.filter((coin) => this.#isBuried(coin, height)).map(outpointOf));
    return free.find((coin) => coin.value > amount || buried.has(outpointOf(coin)));
  }

  #isBuried({ height }: Unspent, tip: number): boolean {
    return height !== null && tip - height + 1 >= this.bridge.params.burial_blocks;
  }

  /** The claim or the refund, whichever is this side's. It pays the wallet's first address. */
  #spendOf(swap: Swap, coin: Coin, feeRate: number): Draft {
    const { script, controlBlock } = outputOf(swap);
    const secret = swap.side.is === "claimer" ? secretOf(this.keys, swap) : null;
    const leaf = secret
      ? { script: claimLeaf(this.keys.refundKey, hashOfSecret(secret)), secret: hex.decode(secret) }
      : { script: refundLeaf(swap) };
    const from = { coins: [coin], script, sequence: REPLACEABLE, leaf: { ...leaf, controlBlock } };
    const to = { script: scriptOf(this.keys.address), value: 0 };
    const draft = { from, outputs: [to], lockTime: secret ? 0 : swap.refundHeight };
    // The rates are a node's word, so they never take more than half.
    to.value = coin.value - Math.min(feeAt(feeRate, draft), Math.floor(coin.value / 2));
    return draft;
  }

  /** Drafts a transaction whose first input is the swap's coin. It may also spend the `replaced` one's. */
  async #drafter(swap: Swap, outputs: Output[], replaced: string[]) {
    const { height, unspents } = await this.addresses.scan();
    const first = unspents.find((coin) => outpointOf(coin) === swap.coin);
    if (!first) throw new FerryError("the swap's coin is not one of this wallet's");
    const reused = unspents.filter((coin) => replaced.includes(outpointOf(coin)));
    // Only a spend of the swap's coin cancels a funding. If a reorg undid that coin, its payer could keep
    // the funding until the lock had returned, so no other coin is staked on one that isn't buried.
    const { burial_blocks } = this.bridge.params;
    const isAlone = outputs.length > 0 && !this.#isBuried(first, height);
    const others = isAlone ? [] : [...reused, ...(await this.freeCoins())];
    const lack = isAlone
      ? `the swap's coin is too small, and no other can join it until it is ${burial_blocks} blocks deep`
      : "the wallet has too few coins on Keelchain";
    const script = this.addresses.nextChange(unspents);
    return (feeRate: number): Draft => {
      const draft = payment({ script, required: [first], others, feeRate }, outputs);
      if (!draft) throw new FerryError(lack);
      return draft;
    };
  }
}
