// A wallet's swaps between the ledgers, as a taker. See docs/guides/locks-and-swaps.md.

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import type { Addresses } from "../addresses.ts";
import { FerryError } from "../errors.ts";
import type { Payer } from "../keelchain/payer.ts";
import { isPoint } from "../keelchain/scripts.ts";
import { type Coin, outpointOf, total } from "../keelchain/transactions.ts";
import type { Keys } from "../keys.ts";
import { hashOfSecret, type Lock } from "../locks.ts";
import type { Action, SignedRequest } from "../quay/requests.ts";
import type { Reader } from "../reader.ts";
import { sleep } from "../sleep.ts";
import { Kept } from "../storage.ts";
import type { Hex } from "../types.ts";
import { decide, hasEnded, type LockSight, type SwapState } from "./deciding.ts";
import { holdsCoins, slotKey, SwapFinder } from "./finding.ts";
import { Maker, type SwapDirection } from "./maker.ts";
import { fundingOf, SwapSender } from "./on-keelchain.ts";
import { claimersSwap, secretOf, type Swap, swapOf } from "./swap.ts";
import { faultOfSize, memoOf, refundHeightFrom, termsToFund, UNLOCK_BLOCKS } from "./terms.ts";

/** A halt of Quay must not hold up what is due on Keelchain. */
const QUAY_PATIENCE_MS = 3_000;
const [REFRESH_PATIENCE_MS, SEARCH_PATIENCE_MS] = [10_000, 30_000];
/** The pause between rounds is between these, by how quick the bridge's blocks are. */
const [ROUND_MS_MIN, ROUND_MS_MAX] = [200, 2_000];
/** How many rounds pass before a search that has failed is made again. */
const ROUNDS_A_SEARCH = 60;
/** A maker's funding costs under half of this at the normal rate. */
const FEE_ALLOWANCE = 10_000;

export interface Swapping {
  direction: SwapDirection;
  /** The maker's URL. */
  maker: string;
  /** What to pay. */
  amount: number;
  /** The most that the maker may keep. It is 1% of the amount, and 10,000 units, unless you say. */
  feeMax?: number;
  /** For a swap out: how deep the maker's payment must be, from 1 to 12. The default of 4 survives a reorg of 3. */
  confirmations?: number;
}

/** Where one swap stands after a round. */
export interface SwapProgress {
  /** Its lock, which names it. */
  lock: Hex;
  direction: SwapDirection;
  keelchain_amount: number;
  /** Null if Keelchain couldn't be read. */
  state: SwapState | null;
  /** The payer on Keelchain can take its coins back once Keelchain is this high. */
  refund_height: number;
  /** Why this round's step failed. The next round tries again. */
  trouble: string | null;
}

/** What swaps need of their wallet. */
interface Owner {
  account: string;
  keys: Keys;
  addresses: Addresses;
  sign(action: Action, nonce?: number, expiry_s?: number): SignedRequest;
}

const isSame = (one: Swap, other: Swap) => one.lock === other.lock && one.coin === other.coin;

async function within<T>(patienceMs: number, work: Promise<T>): Promise<T> {
  const waiting = new AbortController();
  const late = sleep(patienceMs, waiting.signal).then(() => {
    throw new FerryError("Quay doesn't answer");
  });
  return Promise.race([work, late]).finally(() => waiting.abort());
}

/** Nothing happens between calls, so keep {@link finish} running until each swap has ended. */
export class Swaps {
  /** Storage only saves a search, and adds what matters to a side that is past its deadlines. */
  readonly #notes: Kept<Swap[]>;
  readonly #finder: SwapFinder;
  readonly #sender: SwapSender;
  #known: Swap[] | undefined;
  #hasFloor = false;

  constructor(
    private readonly bridge: Reader,
    private readonly wallet: Owner,
    private readonly payer: Payer,
  ) {
    const { keys, addresses } = wallet;
    this.#notes = new Kept(bridge.storage, `${bridge.network.id}/swaps/${keys.refundKey}`, []);
    this.#finder = new SwapFinder(bridge, wallet, (swap) => {
      if (!this.#swaps.some((it) => isSame(it, swap))) this.#swaps.push(swap);
    });
    this.#sender = new SwapSender(bridge, keys, addresses, () => this.#freeCoins());
  }

  get #swaps(): Swap[] {
    return (this.#known ??= this.#notes.get());
  }

  /** What the maker would pay on the other ledger for `amount`. */
  async quote({ maker, direction, amount }: Swapping): Promise<number> {
    return (await new Maker(maker).quote(direction, amount)).receives;
  }

  /**
   * Begins a swap, and returns its lock. Each call begins another. After one that has thrown or was
   * cut short, {@link finish} sees to whatever it began.
   */
  async begin(swapping: Swapping): Promise<Hex> {
    const { direction, amount, feeMax = Math.floor(amount / 100) + FEE_ALLOWANCE } = swapping;
    if (!this.wallet.keys.canSign) throw new FerryError("an outside signer can't swap");
    const maker = new Maker(swapping.maker);
    const quote = await maker.quote(direction, amount);
    const [fee, { receives }] = [amount - quote.receives, quote];
    if (!(fee <= feeMax)) throw new FerryError(`nothing was sent: the maker asks ${fee} units`);
    const confirmations = direction === "in" ? quote.confirmations : (swapping.confirmations ?? 4);
    const fault = faultOfSize([amount, receives], confirmations);
    if (fault) throw new FerryError(`nothing was sent: ${fault}`);
    if (direction === "in")
      return this.payer.inTurn(() => this.#beginIn(maker, { amount, receives, confirmations }));
    const { account, key: refundKey, coin } = quote;
    if (!coin || !isPoint(hex.decode(refundKey))) throw new FerryError("that is no maker");
    const { keelchain, quay } = this.bridge;
    const [{ keys }, slot] = [this.wallet, await this.#finder.findLocks()];
    const refundHeight = refundHeightFrom(await keelchain.height(), confirmations);
    const binding = {
      amount: receives,
      refundHeight,
      confirmations,
      coin,
      salt: hex.encode(randomBytes(8)),
    };
    const terms = { ...binding, claimKey: keys.refundKey, refundKey };
    const lock = {
      to: account,
      amount,
      hash: hashOfSecret(secretOf(keys, terms)),
      timeout: { keelchain_height: refundHeight + UNLOCK_BLOCKS },
      memo: memoOf(terms),
    };
    const keyed = { key: slotKey(keys.accountKey, slot), action: { lock } };
    const { id } = await quay.submit(
      this.wallet.sign({ keyed }, undefined, await quay.boundedExpiry()),
    );
    this.#keep(claimersSwap(id, terms, keys));
    // If the maker doesn't pay, the lock returns by itself, and the swap's progress says so.
    await maker.fund(id).catch(() => {});
    return id;
  }

  async #beginIn(maker: Maker, deal: { amount: number; receives: number; confirmations: number }) {
    const [{ amount, receives }, { keys, account }] = [deal, this.wallet];
    const free = (await this.#freeCoins()).sort((one, other) => other.value - one.value);
    if (total(free) <= amount) throw new FerryError("the wallet has too few coins on Keelchain");
    const first = await this.#sender.ableToFund(free, amount);
    if (!first)
      throw new FerryError(
        "nothing was sent: no coin is enough alone, so wait until one is buried",
      );
    const [coin, key] = [outpointOf(first), keys.refundKey];
    const id = await maker.lock({ amount, receives, account: keys.accountKey, key, coin });
    const lock = await this.bridge.locks.get(id);
    if (lock?.to !== account) throw new FerryError("nothing was sent: Quay has no such lock");
    const terms = termsToFund(lock, key, await this.bridge.keelchain.height());
    const isAsQuoted = lock.amount === receives && terms.amount === amount;
    if (!isAsQuoted || terms.confirmations !== deal.confirmations || terms.coin !== coin)
      throw new FerryError("nothing was sent: the maker's lock is not what it quoted");
    const swap = swapOf(id, lock.hash, terms, { is: "funder", hasAgreed: true, secret: null });
    await this.#sender.fundingFee(swap);
    this.#keep(swap);
    return id;
  }

  /**
   * Finds the wallet's swaps on both ledgers, and sees each to its end or takes its coins back. It
   * needs only the words. It gives each change, and ends once all have ended and it has searched
   * everywhere, or at `signal` or a `break`.
   */
  async *finish(signal = new AbortController().signal): AsyncGenerator<SwapProgress> {
    const turnMs = this.bridge.network.turn_ms;
    const pauseMs = Math.min(Math.max(turnMs / 6, ROUND_MS_MIN), ROUND_MS_MAX);
    const told = new Map<Hex, string>();
    for (let round = 0, hasAll = false; !signal.aborted; round++) {
      if (!hasAll && round % ROUNDS_A_SEARCH === 0) hasAll = (await this.find()).length === 0;
      const all = await this.round();
      for (const progress of all) {
        const text = JSON.stringify(progress);
        if (told.get(progress.lock) !== text) yield progress;
        told.set(progress.lock, text);
      }
      if (hasAll && all.every(({ state }) => hasEnded(state))) return;
      await sleep(pauseMs, signal);
    }
  }

  /** Takes up every swap that either ledger shows, and returns why it couldn't search any place. */
  async find(): Promise<Error[]> {
    const onQuay = async () => {
      await this.#finder.findLocks();
      await this.#finder.findDropped(await this.payer.inTurn(() => this.#freeCoins()));
    };
    const searches = [this.#finder.findFundings(), within(SEARCH_PATIENCE_MS, onQuay())];
    return (await Promise.allSettled(searches)).flatMap((it) => ("reason" in it ? it.reason : []));
  }

  /** Takes each swap that it knows a step further, and forgets those whose endings are buried. */
  async round(): Promise<SwapProgress[]> {
    const [swaps, all] = [[...this.#swaps], [] as SwapProgress[]];
    const rows = await this.#rowsOf(swaps).catch(() => null);
    const quay = { isUp: true };
    for (const [nth, swap] of swaps.entries()) {
      const progress: SwapProgress = {
        lock: swap.lock,
        direction: swap.side.is === "claimer" ? "out" : "in",
        keelchain_amount: swap.amount,
        state: null,
        refund_height: swap.refundHeight,
        trouble: null,
      };
      const lock = rows ? this.#sightOf(swap, rows[nth] ?? null) : "unknown";
      await this.#step(swap, lock, progress, quay).catch((it) => (progress.trouble = it.message));
      all.push(progress);
    }
    return all;
  }

  async #rowsOf(swaps: Swap[]): Promise<(Lock | null)[]> {
    if (swaps.length === 0) return [];
    // Until all nodes have been asked, one could show a past in which a lock was not yet made.
    if (!this.#hasFloor) await within(REFRESH_PATIENCE_MS, this.bridge.quay.refresh());
    this.#hasFloor = true;
    const patienceMs = QUAY_PATIENCE_MS * (1 + Math.floor(swaps.length / 100));
    return within(patienceMs, this.bridge.locks.read(swaps.map((it) => it.lock)));
  }

  /** A claimer that found its swap on Keelchain has the lock's id on the funder's word. */
  #sightOf(swap: Swap, lock: Lock | null): LockSight {
    const { account, keys } = this.wallet;
    const isOwn = (it: Lock) =>
      it.from === account && it.hash === hashOfSecret(secretOf(keys, swap));
    if (!lock || (swap.side.is === "claimer" && !isOwn(lock))) return "forgotten";
    return holdsCoins(lock) ? "live" : lock.state === "unlocked" ? "unlocked" : "returned";
  }

  /** Once Quay has kept one swap waiting, it keeps no other waiting in this round. */
  async #step(swap: Swap, lock: LockSight, progress: SwapProgress, quay: { isUp: boolean }) {
    const [{ keelchain, locks, params }, { side }] = [this.bridge, swap];
    const funding = await fundingOf(keelchain, swap);
    // The tip is read last, so that no step is taken with more time in mind than there is.
    const sight = { lock, funding, tip: await keelchain.height() };
    const [shown, before] = [funding.is === "made" && funding.spend?.secret, JSON.stringify(side)];
    if (shown) Object.assign(side, side.is === "claimer" ? { hasShown: true } : { secret: shown });
    const { state, isFinal, send, unlocks } = decide(swap, sight, params.burial_blocks);
    progress.state = state;
    if (side.is === "claimer" && send === "claim") side.hasShown = true;
    // Neither full storage nor Keelchain's refusal may keep a secret that is out from being used.
    const steps = await Promise.allSettled([
      (async () => JSON.stringify(side) === before || this.#keep(swap))(),
      send && this.payer.inTurn(() => this.#sender.send(swap, sight, send)),
    ]);
    const secret = side.is === "claimer" ? secretOf(this.wallet.keys, swap) : side.secret;
    if (unlocks && secret && quay.isUp) {
      quay.isUp = false;
      await within(
        QUAY_PATIENCE_MS,
        locks.unlock(swap.lock, secret).finally(() => (quay.isUp = true)),
      );
    }
    if (isFinal) {
      this.#known = this.#swaps.filter((it) => !isSame(it, swap));
      this.#notes.set(this.#notes.get().filter((it) => !isSame(it, swap)));
    }
    for (const step of steps) if ("reason" in step) throw step.reason;
  }

  #keep(swap: Swap): void {
    this.#known = [...this.#swaps.filter((it) => !isSame(it, swap)), swap];
    this.#notes.set([...this.#notes.get().filter((it) => !isSame(it, swap)), swap]);
  }

  /** Call it within a turn of the payer's. */
  async #freeCoins(): Promise<Coin[]> {
    const taken = this.#swaps.filter((it) => it.side.is === "funder").map((it) => it.coin);
    return (await this.payer.spareCoins()).filter((coin) => !taken.includes(outpointOf(coin)));
  }
}
