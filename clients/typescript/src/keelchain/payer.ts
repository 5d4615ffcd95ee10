// Paying from the user's own Keelchain coins, so that no payment is ever made twice.

import { hex } from "@scure/base";
import { RawTx, Transaction } from "@scure/btc-signer";
import type { Addresses } from "../addresses.ts";
import { checkUnits, formatCoins } from "../amounts.ts";
import {
  DroppedError,
  FeeRoseError,
  FerryError,
  MayHaveLandedError,
  UnreachableError,
} from "../errors.ts";
import type { Keys } from "../keys.ts";
import type { Storage } from "../storage.ts";
import { inTurn } from "../turns.ts";
import type { Hex, Network, Params } from "../types.ts";
import type { StartWorker } from "./bulk.ts";
import type { Keelchain } from "./client.ts";
import { findMarked, markerOutputs } from "./markers.ts";
import { scriptOf } from "./scripts.ts";
import {
  type Coin,
  type Draft,
  dustOf,
  feeAt,
  feeOf,
  feeOwed,
  type Funds,
  INPUTS_MAX,
  outpointOf,
  payment,
  paymentMax,
  signed,
  total,
  txidOf,
} from "./transactions.ts";
import {
  areVersions,
  type DroppedPayment,
  isCancellation,
  type ListedPayment,
  newestOf,
  type SentPayment,
  sentPaymentOf,
  type Standing,
  Unburied,
} from "./unburied.ts";

/** A payment is signed with its `feeMax` until the going fee is this many times that. */
const FEE_RISE_MAX = 1.25;

interface Context {
  keelchain: Keelchain;
  storage: Storage;
  network: Network;
  params: Params;
  signingWorker?: StartWorker;
}

/** What a payer needs to know from its wallet. */
interface Owner {
  keys: Keys;
  addresses: Addresses;
  /** Whether a lender has paid early for this payment. */
  isAdvanced: (payment: SentPayment) => Promise<boolean>;
  /** Whether anybody still reads the results of calls. */
  isHeard: () => boolean;
}

export interface Raising {
  /** The most to pay miners. */
  feeMax?: number;
  /** If the wallet has nothing else, the fee comes out of the amount, which stays at least this. */
  amountMin?: number;
}

export class Payer {
  readonly #unburied: Unburied;
  readonly #own: Addresses;
  /** By the txid of each dearer version that was drafted, the payment that it may replace. */
  readonly #replacements = new Map<Hex, SentPayment>();

  constructor(
    private readonly bridge: Context,
    private readonly owner: Owner,
  ) {
    const { storage, network, params, keelchain } = bridge;
    const keyOf = (name: string) => `${network.id}/${name}/${owner.keys.refundKey}`;
    this.#own = owner.addresses;
    this.#unburied = new Unburied(storage, keyOf, params.burial_blocks, keelchain, this.#own);
  }

  /** A coin shows as free until its payment is sent, so all else here is called within a turn. */
  inTurn<T>(work: (payer: Payer) => Promise<T>): Promise<T> {
    return inTurn(this.owner.keys.address, () => work(this));
  }

  async signAndSend(draft: Draft): Promise<Hex> {
    const transaction = await signed(this.owner.keys, draft, this.bridge.signingWorker);
    return this.#send(sentPaymentOf(transaction));
  }

  /** Sends what an outside wallet signed, if it is as safe now as when it was exported. */
  async sendSigned(transaction: Transaction): Promise<Hex> {
    const sent = sentPaymentOf(transaction);
    const standing = await this.#unburied.look();
    const earlier = standing.payments.find((it) => it.txid === sent.txid);
    const spenders = await this.bridge.keelchain.spenders(sent.coins);
    const spender = spenders.find((it) => it)?.txid;
    if (spender === sent.txid && earlier?.isGivenUp) {
      this.#ifHeard(() => this.#unburied.mark([sent], { isGivenUp: false }));
      return sent.txid;
    }
    if (spender && this.#replacements.get(sent.txid)?.txid === spender) return this.#send(sent);
    if (spender) {
      const how =
        spender === sent.txid
          ? "is this very transaction, and was sent before"
          : "spends the same coins";
      throw outdated(`${spender} ${how}`);
    }
    const isCancellation =
      this.#own.has(sent.payee) &&
      standing.lost.some((it) => it.isGivenUp && excludes(sent, it, standing));
    if (isCancellation) return this.#send(sent);
    const { reserved, replaced } = await this.#check(sent.payee);
    if (sent.coins.some((it) => reserved.has(it))) throw new FerryError(ADVANCED);
    const missed = replaced.find((it) => it.txid !== sent.txid && !excludes(sent, it, standing));
    if (missed) throw outdated(`it could be mined beside the earlier ${missed.txid}`);
    return this.#send(sent);
  }

  async draft(address: string, amount: number, feeMax = Infinity): Promise<Draft> {
    const output = { script: scriptOf(address), value: checkUnits(amount) };
    const least = dustOf(output.script);
    if (amount < least)
      throw new FerryError(
        `the least that this address can be paid is ${formatCoins(least)} coins`,
      );
    const { funds, standing } = await this.#fundsFor(output.script);
    const draft = payment(funds, [output], feeMax);
    if (!draft) throw await this.#shortfall(funds, amount);
    return withNewTxid(withinFee(draft, funds, feeMax), standing);
  }

  async max(address: string): Promise<number> {
    const script = scriptOf(address);
    return paymentMax((await this.#fundsFor(script)).funds, script);
  }

  /** The mined coins that nothing spends, and that no dropped payment needs. */
  async spareCoins(): Promise<Coin[]> {
    const standing = await this.#unburied.look();
    const needed = new Set(standing.dropped.flatMap((it) => standing.lineOf(it)));
    const free = standing.unspents.filter((coin) => coin.height !== null && !coin.spender);
    return free.filter((coin) => !needed.has(outpointOf(coin)));
  }

  async dropped(): Promise<DroppedPayment[]> {
    if (!this.#unburied.has((it) => !it.isGivenUp || !!it.marker)) return [];
    const standing = await this.#unburied.look();
    const described = newestOf(standing.dropped).map(async (sent) => {
      const txid = standing.rivalsOf(sent)[0]?.txid;
      if (txid) {
        const transaction = hex.encode(RawTx.encode(await this.bridge.keelchain.transaction(txid)));
        return {
          ...sent,
          rival: { txid, isCancellation: isCancellation({ transaction }, this.#own) },
        };
      }
      if (!(await this.owner.isAdvanced(sent).catch(() => false))) return sent;
      const coins = standing.unspents.filter((coin) => sent.coins.includes(outpointOf(coin)));
      return { ...sent, reservedValue: total(coins.filter((coin) => coin.height !== null)) };
    });
    return Promise.all(described);
  }

  /** The payments that are open or have lately ended, newest first. */
  async listed(): Promise<ListedPayment[]> {
    const standing = this.#unburied.has(() => true) ? await this.#unburied.look() : null;
    const open = (standing?.listed ?? []).map(async (sent) => {
      const line = standing!.lineFor(sent);
      const txid =
        line.state === "waiting" ? line.txid : standing!.waitingCancellationOf(sent)?.txid;
      if (!txid) return line;
      // A child pays for its ancestors, so only the child can be stuck.
      return { ...line, isFeeTooLow: !standing!.hasChild(txid) && (await this.#isStuck(txid)) };
    });
    return [...this.#unburied.ended, ...(await Promise.all(open))].reverse();
  }

  async #isStuck(txid: Hex): Promise<boolean> {
    const { keelchain, params } = this.bridge;
    return (await keelchain.feeLacking(txid, await keelchain.feeRate(params))) > 0;
  }

  async givenUp(): Promise<SentPayment[]> {
    const isListed = (it: SentPayment) => !!it.isGivenUp && !it.isExcused && it.transaction !== "";
    if (!this.#unburied.has(isListed)) return [];
    const { lost, dropped } = await this.#unburied.look();
    return newestOf(lost.filter((it) => isListed(it) && !dropped.includes(it)));
  }

  /** A payment that waits in the mempool, from the same coins and at the going rate. */
  async replacement(txid: Hex, raising: Raising): Promise<Draft> {
    const standing = await this.#unburied.look();
    const sent = await this.#unburied.named(txid, standing);
    await this.#checkNotAdvanced(sent);
    return this.#replacement(sent, standing, raising);
  }

  /** The fee of that {@link replacement}. It makes no call to Quay. */
  async replacementFee(txid: Hex, raising: Raising): Promise<number> {
    const standing = await this.#unburied.look();
    const sent = await this.#unburied.named(txid, standing);
    return feeOf(await this.#replacement(sent, standing, raising));
  }

  #replacement(
    sent: SentPayment,
    standing: Standing,
    { feeMax = Infinity, amountMin = Infinity }: Raising,
  ): Promise<Draft> {
    const [script, marker] = [hex.decode(sent.payee), markerOutputs(sent.marker)];
    return this.#outbid(sent, standing, feeMax, (funds) => {
      const whole = payment(funds, [{ script, value: sent.amount }, ...marker], feeMax);
      const same = { ...funds, others: [] };
      const value = paymentMax(same, script, marker, feeMax);
      if (whole || value === 0 || value < amountMin) return whole;
      return payment(same, [{ script, value }, ...marker], feeMax);
    });
  }

  async sendAgain(sent: SentPayment): Promise<void> {
    await this.#own.load();
    const isPayment = !this.#own.has(sent.payee);
    const { keelchain } = this.bridge;
    const user = isPayment && sent.marker && (await findMarked(keelchain, this.#own, sent.marker));
    if (user && user !== sent.txid)
      throw new FerryError(`${user} has used that payment's key, so give it up`);
    const spenders = await keelchain.spenders(sent.coins);
    const rival = spenders.find((spender) => spender && spender.txid !== sent.txid);
    if (rival) throw new FerryError(`${rival.txid} has spent that payment's coins, so give it up`);
    await this.#broadcast(sent);
  }

  /** Returns the {@link cancellation}, which is yet to be sent. */
  async giveUp(txid: Hex, feeMax?: number): Promise<Draft | null> {
    const standing = await this.#unburied.look();
    const sent = await this.#unburied.named(txid, standing);
    if (standing.unspents.some((coin) => coin.spender === sent.txid))
      await this.#checkNotAdvanced(sent);
    const draft = await this.#cancellation(sent, standing, feeMax);
    if (!standing.payments.includes(sent)) this.#unburied.put(sent);
    const versions = standing.payments.filter((it) => !it.isGivenUp && areVersions(it, sent));
    this.#unburied.mark([sent, ...versions], {
      isGivenUp: true,
      isCancelled: true,
      ...(draft && { cancellationFee: feeOf(draft) }),
    });
    return draft;
  }

  /**
   * What spends a payment's coin back to the payer. It replaces a cancellation that is stuck. It is
   * null if any other rival spends that coin already, or if a reorg has undone all of its coins.
   */
  async cancellation(txid: Hex, feeMax = Infinity): Promise<Draft | null> {
    const standing = await this.#unburied.look();
    return this.#cancellation(await this.#unburied.named(txid, standing), standing, feeMax);
  }

  async #cancellation(sent: SentPayment, standing: Standing, feeMax = Infinity) {
    const make = (funds: Funds) => payment(funds, [], feeMax);
    if (standing.unspents.some((it) => it.spender === sent.txid))
      return this.#outbid(sent, standing, feeMax, make);
    if (standing.isPresent(sent))
      throw new FerryError("that payment is no longer dropped, so it can't be given up");
    const earlier = sent.isGivenUp && standing.waitingCancellationOf(sent);
    if (earlier && !standing.hasChild(earlier.txid) && (await this.#isStuck(earlier.txid)))
      return this.#outbid(earlier, standing, feeMax, make);
    const reserved = await this.#reserved(standing, (error) => Promise.reject(error));
    const [isReplaced, line] = [standing.rivalsOf(sent).length > 0, standing.lineOf(sent)];
    const coin = isReplaced ? null : await this.#firstFree(line);
    if ((coin ? [outpointOf(coin)] : sent.coins).some((it) => reserved.has(it)))
      throw new FerryError(ADVANCED);
    if (!coin) return null;
    const funds = await this.#funds(standing, [coin], reserved);
    const draft = make(funds);
    if (!draft) throw new FerryError("its coins are too small to pay for cancelling it");
    return withNewTxid(withinFee(draft, funds, feeMax), standing);
  }

  /** Has `make` draft what replaces a payment that waits in the mempool. */
  async #outbid(
    sent: SentPayment,
    standing: Standing,
    feeMax: number,
    make: (funds: Funds) => Draft | null,
  ): Promise<Draft> {
    const required = standing.unspents.filter((it) => it.spender === sent.txid);
    if (required.length < sent.coins.length)
      throw new FerryError("only a payment that waits in the mempool can be replaced");
    if (standing.hasChild(sent.txid))
      throw new FerryError("a later payment spends this one's change, so speed that one up");
    let funds = await this.#funds(standing, required, await this.#reserved(standing, () => false));
    // Nodes take a replacement that pays a unit a vbyte more than the original, by rate and in all.
    const old = Transaction.fromRaw(hex.decode(sent.transaction), {
      allowUnknownInputs: true,
      allowUnknownOutputs: true,
    });
    const { outputs } = RawTx.decode(hex.decode(sent.transaction));
    const paid = total(required) - total(outputs.map((it) => ({ value: Number(it.amount) })));
    // A second address for change would show anyone that both are the wallet's.
    const { script } = outputs.at(-1)!;
    if (this.#own.has(script)) funds = { ...funds, script };
    const outbidding = (draft: Draft) =>
      (1_000 * paid) / Math.min(old.vsize, feeAt(1_000, draft)) + 1_000;
    let draft = make(funds);
    while (draft && feeOwed(funds, draft) < feeAt(outbidding(draft), draft)) {
      funds = { ...funds, feeRate: outbidding(draft), ancestorsFee: 0 };
      draft = make(funds);
    }
    if (!draft) throw new FerryError("the wallet has nothing left on Keelchain for a higher fee");
    const dearer = withNewTxid(withinFee(draft, funds, feeMax), standing);
    this.#replacements.set(txidOf(dearer), sent);
    return dearer;
  }

  /**
   * Throws if a lender has paid for a deposit that waits in the mempool, where a reorg has put it back.
   * A lender pays only for a mined deposit, so one that was never seen mined doesn't wait for Quay.
   */
  async #checkNotAdvanced(sent: SentPayment): Promise<void> {
    const isAdvanced = await this.owner.isAdvanced(sent).catch((error) => {
      if (sent.wasMined || !(error instanceof UnreachableError)) throw error;
    });
    if (isAdvanced) throw new FerryError(ADVANCED);
  }

  /** A node may have taken a transaction though it said no, or said nothing. */
  async #send(sent: SentPayment): Promise<Hex> {
    const old = this.#replacements.get(sent.txid);
    const firstAmount = old?.payee === sent.payee ? (old.firstAmount ?? old.amount) : sent.amount;
    this.#unburied.put({
      ...sent,
      ...(firstAmount !== sent.amount && { firstAmount }),
      signedMs: old?.signedMs ?? Date.now(),
      isGivenUp: true,
    });
    const { outputs } = RawTx.decode(hex.decode(sent.transaction));
    if (outputs.length > 1) this.#own.passChange(outputs.at(-1)!.script);
    await this.#broadcast(sent);
    return sent.txid;
  }

  async #broadcast(sent: SentPayment): Promise<void> {
    await this.bridge.keelchain.send(sent.transaction);
    this.#ifHeard(() => this.#unburied.mark([sent], { isGivenUp: false }));
  }

  #ifHeard(forget: () => void): void {
    if (this.owner.isHeard()) forget();
  }

  /**
   * Throws unless `payee` may be paid. Returns the earlier payments that the new one must
   * conflict with, and the coins that it may not spend.
   */
  async #check(payee: Hex) {
    const standing = await this.#unburied.look();
    const reserved = await this.#reserved(standing, () => false);
    const isOpen = (sent: SentPayment) => !sent.coins.some((it) => reserved.has(it));
    const dropped = standing.dropped.find(isOpen);
    if (dropped) throw new DroppedError(dropped.txid);
    const earlier = standing.payments.filter((it) => it.payee === payee);
    const landed = earlier.filter((it) => standing.isRevived(it));
    if (landed.length > 0) {
      throw new MayHaveLandedError(
        () => this.#ifHeard(() => this.#unburied.mark(landed, { isGivenUp: false })),
        "an earlier payment to that address has landed after all, so nothing was signed",
      );
    }
    // Nothing says whether another address is the same payee's.
    const cancelled = standing.payments.filter(
      (it) => it.isGivenUp && it.isCancelled && it.payee !== payee && !this.#own.has(it.payee),
    );
    const revived = cancelled.find((it) => standing.isRevived(it));
    if (revived) {
      throw new MayHaveLandedError(
        () => this.#ifHeard(() => this.#unburied.mark([revived], { isCancelled: false })),
        `a payment that was given up has landed after all, as ${standing.madeBy(revived)!.txid}, so nothing was signed`,
      );
    }
    const replaced = [...earlier, ...cancelled].filter((it) => it.isGivenUp && isOpen(it));
    return { standing, reserved, replaced };
  }

  async #fundsFor(script: Uint8Array) {
    const { standing, reserved, replaced } = await this.#check(hex.encode(script));
    const required: Coin[] = [];
    for (const sent of replaced) {
      const coins = standing.excluding(sent).filter((it) => !reserved.has(it));
      if (required.some((it) => coins.includes(outpointOf(it)))) continue;
      const coin = await this.#firstFree(coins);
      if (coin) required.push(coin);
      else if (!sent.isExcused) throw this.#noConflict(sent, standing);
    }
    return { standing, funds: await this.#funds(standing, required, reserved) };
  }

  #noConflict(sent: SentPayment, standing: Standing): FerryError {
    if (standing.rivalsOf(sent).length > 0) {
      return new FerryError(
        "a reorg could still bring back an earlier payment, so nothing was " +
          `signed. Pay once what replaced it is ${this.bridge.params.burial_blocks + 1} blocks deep`,
      );
    }
    return new MayHaveLandedError(
      () => this.#ifHeard(() => this.#unburied.mark([sent], { isExcused: true })),
      "an earlier payment spends coins that a reorg has undone. If they come " +
        "back it can be mined beside this one, so nothing was signed",
    );
  }

  async #funds({ unspents }: Standing, required: Coin[], reserved: Set<string>): Promise<Funds> {
    const { keelchain, params } = this.bridge;
    const mined = unspents.filter((coin) => coin.height !== null);
    const others = mined.filter((coin) => !coin.spender && !reserved.has(outpointOf(coin)));
    const feeRate = await keelchain.feeRate(params);
    const parents = new Set(required.map((coin) => coin.txid));
    for (const coin of mined) parents.delete(coin.txid);
    let ancestorsFee = 0;
    for (const parent of parents) ancestorsFee += await keelchain.feeLacking(parent, feeRate);
    return { script: this.#own.nextChange(unspents), required, others, feeRate, ancestorsFee };
  }

  /** The first of these that is the payer's and unspent, in a block or in the mempool. */
  async #firstFree(outpoints: string[]): Promise<Coin | null> {
    for (const outpoint of outpoints) {
      const coin = await this.bridge.keelchain.unspent(outpoint);
      if (coin && this.#own.has(coin.script)) return coin;
    }
    return null;
  }

  /** The coins of lost deposits that were advanced. To spend one would rob the lender. */
  async #reserved(standing: Standing, ifUnknown: (error: unknown) => boolean | Promise<boolean>) {
    const { lost } = standing;
    const asked = lost.map((it) => this.owner.isAdvanced(it).catch(ifUnknown));
    const areAdvanced = await Promise.all(asked);
    return new Set(lost.filter((_, at) => areAdvanced[at]).flatMap((it) => standing.lineOf(it)));
  }

  async #shortfall({ required, others }: Funds, amount: number): Promise<FerryError> {
    const coins = new Map([...required, ...others].map((it) => [outpointOf(it), it]));
    const held = total([...coins.values()]);
    if (coins.size > INPUTS_MAX && held > amount) {
      return new FerryError(
        `at most ${INPUTS_MAX} of the wallet's ${coins.size} outputs fit in one transaction, ` +
          `and they are too little for ${formatCoins(amount)} and the fee`,
      );
    }
    const waiting = await this.#own.unconfirmed().catch(() => []);
    const arriving = waiting.filter((it) => !it.spender && !coins.has(outpointOf(it)));
    const largest = arriving.toSorted((one, other) => other.value - one.value)[0];
    const advice = !largest
      ? ""
      : (await this.#isStuck(largest.txid))
        ? `. Another ${formatCoins(total(arriving))} waits behind a payment whose fee is too low`
        : `. Wait for the next block, which brings ${formatCoins(total(arriving))}`;
    return new FerryError(
      `the wallet can spend ${formatCoins(held)} on Keelchain now, ` +
        `too little for ${formatCoins(amount)} and the fee${advice}`,
    );
  }
}

const ADVANCED =
  "a lender has paid you early for the deposit that spends those coins, so it can't be replaced";

function outdated(why: string): FerryError {
  return new FerryError(`no new payment was made: ${why}. To make another, export a new PSBT`);
}

function excludes(sent: SentPayment, earlier: SentPayment, standing: Standing): boolean {
  return standing.excluding(earlier).some((it) => sent.coins.includes(it));
}

function withinFee(draft: Draft, funds: Funds, feeMax: number): Draft {
  const [fee, going] = [feeOf(draft), feeOwed(funds, draft)];
  if (fee <= feeMax && going <= FEE_RISE_MAX * feeMax) return draft;
  throw new FeeRoseError(Math.max(fee, going));
}

/** Keelchain may refuse for good the txid of an earlier payment. */
function withNewTxid(draft: Draft, { payments, buried }: Standing): Draft {
  for (let lockTime = 0; ; lockTime++) {
    const txid = txidOf({ ...draft, lockTime });
    if (!buried.includes(txid) && !payments.some((it) => it.txid === txid))
      return { ...draft, lockTime };
  }
}
