// Finding a wallet's swaps from its keys alone.

import { hex } from "@scure/base";
import type { Addresses } from "../addresses.ts";
import { FerryError } from "../errors.ts";
import type { LockItem } from "../history.ts";
import { type Coin, outpointOf, total } from "../keelchain/transactions.ts";
import type { Keys } from "../keys.ts";
import { hashOfSecret, type Lock } from "../locks.ts";
import { digest, id32, varint } from "../quay/codec.ts";
import { keyRow } from "../quay/payment-keys.ts";
import type { Reader } from "../reader.ts";
import type { Hex } from "../types.ts";
import { fundingOf } from "./on-keelchain.ts";
import {
  CLAIMERS_VOUT,
  claimersSwap,
  FUNDERS_VOUT,
  markerScript,
  secretOf,
  type Swap,
  swapOf,
  swapToClaim,
  swapToRefund,
} from "./swap.ts";
import { faultOfLock, SWAP_MIN, swapTermsIn } from "./terms.ts";

const SLOTS_A_READ = 100;
const MONTH_MS = 30 * 86_400_000;
/** How many pages of an account's locks are searched for a funding that was dropped. */
const PAGES_MAX = 1_000;

/** The payment key of an account's swap with this number. They are used in order. */
export function slotKey(account: Hex, slot: number): Hex {
  return hex.encode(digest("wallet/swap-slot", id32(account), varint(slot)));
}

export function holdsCoins({ state }: Pick<Lock, "state">): boolean {
  return state === "open" || state === "overdue";
}

/** Each search gives what it finds to `takeUp` as it goes, and throws if it can't finish. */
export class SwapFinder {
  #nextSlot = 0;

  constructor(
    private readonly bridge: Reader,
    private readonly wallet: { account: string; keys: Keys; addresses: Addresses },
    private readonly takeUp: (swap: Swap) => void,
  ) {}

  /** Those of which Keelchain has a funding, in a block or the mempool. */
  async findFundings(): Promise<void> {
    const [{ keelchain }, { keys, addresses }] = [this.bridge, this.wallet];
    const scripts = [markerScript(keys.refundKey)];
    // Anyone can make the look at the mempool fail, by a flood, so the mined ones don't depend on it.
    const [waiting] = await Promise.allSettled([keelchain.unconfirmed(scripts), addresses.load()]);
    const { unspents } = await keelchain.scan(scripts);
    for (const { txid, vout } of [...unspents, ...("value" in waiting ? waiting.value : [])]) {
      if (vout === FUNDERS_VOUT) {
        const swap = swapToRefund(await keelchain.transaction(txid), keys.refundKey);
        if (swap && (await this.#wasOwn(swap.coin))) this.takeUp(swap);
      } else if (vout === CLAIMERS_VOUT) {
        const swap = swapToClaim(await keelchain.transaction(txid), keys);
        const funding = swap && (await fundingOf(keelchain, swap));
        const spend = funding?.is === "made" ? funding.spend : null;
        // One that its funder has taken back leaves the claimer nothing to do.
        if (swap && !(spend?.depth && !spend.secret)) this.takeUp(swap);
      }
    }
    if ("reason" in waiting) throw waiting.reason;
  }

  /** Anyone can pay a marker, so only a spend of the wallet's own coin counts. */
  async #wasOwn(coin: string): Promise<boolean> {
    const [txid, vout] = coin.split(":");
    const spent = (await this.bridge.keelchain.transaction(txid!)).outputs[Number(vout)];
    return !!spent && this.wallet.addresses.has(spent.script);
  }

  /** The locks that this account has made for swaps. It returns the first free slot. */
  async findLocks(): Promise<number> {
    const [{ quay, locks }, { keys }] = [this.bridge, this.wallet];
    await quay.refresh();
    for (;;) {
      const wanted = Array.from({ length: SLOTS_A_READ }, (_, nth) =>
        keyRow(keys.accountKey, slotKey(keys.accountKey, this.#nextSlot + nth)),
      );
      const read = await quay.read(wanted);
      for (const row of wanted) {
        const used = read.get(row);
        if (!used) return this.#nextSlot;
        const [lock] = used.is === "paid" ? await locks.read([used.confirmed.id]) : [];
        const terms = lock && (holdsCoins(lock) || lock.secret) && swapTermsIn(lock.memo);
        if (
          terms &&
          terms.claimKey === keys.refundKey &&
          hashOfSecret(secretOf(keys, terms)) === lock.hash
        )
          this.takeUp(claimersSwap(lock.id, terms, keys));
        this.#nextSlot++;
      }
    }
  }

  /**
   * The live locks that name one of the `free` coins. A funding of one may have been signed and
   * dropped, and its claimer could have that mined once the lock has returned.
   */
  async findDropped(free: Coin[]): Promise<void> {
    const [{ history, locks, quay }, { account, keys, addresses }] = [this.bridge, this.wallet];
    const held = total((await addresses.scan()).unspents);
    const [coins, sinceMs] = [new Set(free.map(outpointOf)), Date.now() - MONTH_MS];
    await quay.refresh();
    for (let pages = 0, cursor: string | null = null; pages < PAGES_MAX; pages++) {
      const page = await history.page("account", account, {
        kind: ["lock"],
        direction: "in",
        limit: 100,
        cursor,
      });
      const items = page.items.filter((it): it is LockItem => it.kind === "lock");
      const wanted = items.filter((it) => holdsCoins(it) && it.amount >= SWAP_MIN);
      for (const lock of await locks.read(wanted.map((it) => it.request))) {
        const terms = lock?.to === account && holdsCoins(lock) && swapTermsIn(lock.memo);
        // Anyone can make such a lock, so only one that this wallet could have funded counts.
        if (!terms || faultOfLock(lock, terms, keys.refundKey)) continue;
        const side = { is: "funder", hasAgreed: false, secret: null } as const;
        if (coins.has(terms.coin) && terms.amount < held)
          this.takeUp(swapOf(lock.id, lock.hash, terms, side));
      }
      cursor = page.next_cursor;
      if (cursor === null || items.some((it) => it.time_ms < sinceMs)) return;
    }
    throw new FerryError("no indexer has listed all of the account's locks");
  }
}
