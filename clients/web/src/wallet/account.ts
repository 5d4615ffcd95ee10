// One user's view of both ledgers. Each is read on its own, so that neither's outage hides the other.

import {
  type Bridge,
  type Deposit,
  type Keys,
  type Page,
  type Payment,
  scriptHexOf,
  scriptOf,
  type SentPayment,
  type TransferItem,
  UnreachableError,
  type Wallet,
  type Withdrawal,
} from "@ferrybridge/client";
import { useEffect, useMemo, useRef } from "preact/hooks";
import { followPayments } from "../model/payments.ts";
import { useSite } from "../site.ts";
import { type Live, sleep, useLive } from "../ui/hooks.ts";
import { type Resending, useResending } from "./resending.ts";
import { type Trial, useTrial } from "./Trial.tsx";

const PAGE_SIZE = 20;
const PAGE_SIZE_MAX = 100;
const AWAITED = ["signing", "swept", "unsweepable", "expiring", "queued", "batched"];

export type Ledger = "Quay" | "Keelchain";

export interface Account {
  keys: Keys;
  wallet: Wallet;
  quay: Live<OnQuay>;
  keelchain: Live<OnKeelchain>;
  /** The newest payments on Quay, each proven. Only an indexer lists them. */
  transfers: Live<TransferItem[]>;
  /** The deposit address, once Quay is looking out for it. */
  address: Live<string>;
  /** The address to pay now. It throws if there is none. */
  addressToPay: () => Promise<string>;
  /** Whether lenders may advance deposits to it. */
  isFast: Live<boolean>;
  /** Whether Quay has stopped answering, or has stopped following Keelchain. */
  isQuayDown: boolean;
  resending: Resending;
  trial: Trial;
  refresh: () => void;
  showOlder: () => void;
}

interface OnQuay {
  balance: number;
  deposits: Deposit[];
  withdrawals: Withdrawal[];
  hasOlder: boolean;
  /** Whether crossings that have left Quay's state are listed too. */
  hasArchive: boolean;
  keelchainHeight: number;
  hasDeepReorg?: boolean;
}

interface OnKeelchain {
  height: number;
  balance: number;
  arriving: number;
  payments: Payment[];
  /** Payments that were dropped, or that failed and are not cancelled. */
  lost: SentPayment[];
  /** By withdrawal, a transaction in the mempool that pays its amount to its address. */
  payouts: Map<number, string>;
}

export function useAccount(keys: Keys): Account {
  const { bridge, pollMs, lateBlocks } = useSite();
  const wallet = useMemo(() => bridge.wallet(keys), [keys]);
  const [pages, settled] = [useRef(1), useRef(new Set<string>())];
  // A hidden tab goes on reading for as long as it may have something to notify of.
  const isAwaited = useRef(false);
  const quay = useLive(
    async () => {
      const [read, hasDeepReorg] = await Promise.all([
        readQuay(wallet, pages.current),
        bridge.hasDeepReorg(),
      ]);
      return { ...read, hasDeepReorg };
    },
    pollMs,
    [wallet],
    () => isAwaited.current,
  );
  const batched = useRef<Withdrawal[]>([]);
  batched.current = quay.value?.withdrawals.filter((it) => it.state === "batched") ?? [];
  const keelchain = useLive(
    () => readKeelchain(bridge, wallet, settled.current, batched.current),
    pollMs,
    [wallet],
    () => isAwaited.current,
  );
  isAwaited.current =
    (keelchain.value?.payments.length ?? 0) > 0 ||
    [...(quay.value?.deposits ?? []), ...(quay.value?.withdrawals ?? [])].some((it) =>
      AWAITED.includes(it.state),
    );
  const readTransfers = () => bridge.history.transfers(wallet.account, { limit: PAGE_SIZE });
  const transfers = useLive(readTransfers, 12 * pollMs, [wallet]);
  useEffect(transfers.refresh, [quay.value?.balance]);
  const keeper = useMemo(() => new AddressKeeper(bridge, wallet), [wallet]);
  const address = { ...useLive(() => keeper.renew(), 4 * pollMs, [wallet]), value: keeper.address };
  const isFast = useLive(() => wallet.isFast(), 4 * pollMs, [wallet, address.value]);
  // Reads stay with a node for as long as its proofs hold, and an old block's hold for ever.
  useLive(() => bridge.quay.refresh(), 12 * pollMs);
  const resending = useResending(wallet);
  const trial = useTrial(wallet);

  const ended = quay.value?.deposits.filter((it) => ["minted", "refunded"].includes(it.state));
  settled.current = new Set(ended?.map((deposit) => deposit.outpoint));
  const refresh = () => [quay, keelchain].forEach((live) => live.refresh());
  useEffect(() => {
    const closing = new AbortController();
    void listen(wallet, closing.signal, refresh, pollMs);
    return () => closing.abort();
  }, [wallet]);

  const lagBlocks = (keelchain.value?.height ?? 0) - (quay.value?.keelchainHeight ?? Infinity);
  const isQuayDown = quay.error !== undefined || lagBlocks >= lateBlocks;
  const addressToPay = async () => {
    if (!isQuayDown) await keeper.renew().catch(() => {});
    if (keeper.address === undefined) throw new Error("there is no deposit address just now");
    return keeper.address;
  };
  const showOlder = () => {
    pages.current += 1;
    quay.refresh();
  };
  return {
    keys,
    wallet,
    quay,
    keelchain,
    transfers,
    address,
    addressToPay,
    isFast,
    isQuayDown,
    resending,
    trial,
    refresh,
    showOlder,
  };
}

export function balanceOn({ quay, keelchain }: Account, ledger: Ledger): number | undefined {
  return (ledger === "Quay" ? quay : keelchain).value?.balance;
}

/** Opens the address, and again whenever Quay evicts it or the operators change, which changes it. */
export class AddressKeeper {
  #opened?: { roster: number; address: string };

  constructor(
    private readonly bridge: Bridge,
    private readonly wallet: Wallet,
  ) {}

  /** It outlasts an outage of Quay, but no other failure: that may be why it is not safe to pay. */
  get address(): string | undefined {
    return this.#opened?.address;
  }

  async renew(): Promise<string> {
    const { rosters, quay, announcementReader } = this.bridge;
    const { roster } = await rosters.toPay(quay, announcementReader).catch((error) => {
      if (!(error instanceof UnreachableError)) this.#opened = undefined;
      throw error;
    });
    if (this.#opened?.roster !== roster) {
      this.#opened = undefined;
      this.#opened = { roster, address: await this.wallet.depositAddress() };
    } else if (!(await this.wallet.isOpen(roster))) {
      this.#opened = { roster, address: await this.wallet.depositAddress() };
    }
    return this.#opened.address;
  }
}

export async function readKeelchain(
  bridge: Bridge,
  wallet: Wallet,
  settled: Set<string>,
  batched: Withdrawal[],
): Promise<OnKeelchain> {
  batched = batched.filter((it) => isSpendable(it.address));
  const [holdings, unconfirmed, payments, dropped, givenUp] = await Promise.all([
    wallet.keelchainHoldings(),
    bridge.keelchain.unconfirmed(batched.map((it) => scriptOf(it.address))).catch(() => []),
    followPayments(bridge, wallet, settled),
    wallet.dropped(),
    wallet.givenUp(),
  ]);
  const to = (address: string) =>
    unconfirmed.filter((coin) => coin.script === scriptHexOf(address));
  const payouts = new Map<number, string>();
  for (const { id, address, amount } of batched) {
    const coin = to(address).find((it) => it.value === amount);
    if (coin) payouts.set(id, coin.txid);
  }
  return { ...holdings, payments, lost: [...dropped, ...givenUp], payouts };
}

/** Another wallet with the same keys may have withdrawn to an address that this one would refuse. */
function isSpendable(address: string): boolean {
  try {
    return scriptOf(address).length > 0;
  } catch {
    return false;
  }
}

export async function readQuay(wallet: Wallet, pages: number): Promise<OnQuay> {
  const [balance, deposits, withdrawals] = await Promise.all([
    wallet.balance(),
    readPages((cursor) => wallet.deposits({ cursor, limit: PAGE_SIZE }), pages),
    readPages((cursor) => wallet.withdrawals({ cursor, limit: PAGE_SIZE }), pages),
  ]);
  return {
    balance,
    deposits: deposits.items,
    withdrawals: [...withdrawals.items, ...(await readOpen(wallet, withdrawals.state_cursor))],
    hasOlder: deposits.next_cursor !== null || withdrawals.next_cursor !== null,
    hasArchive: deposits.has_archive && withdrawals.has_archive,
    keelchainHeight: deposits.keelchain_height,
  };
}

/** The withdrawals from `cursor` back that have not ended. However old, one may be due. */
async function readOpen(wallet: Wallet, cursor: string | null): Promise<Withdrawal[]> {
  const open = [];
  while (cursor !== null) {
    const page = await wallet.withdrawals({ cursor, limit: PAGE_SIZE_MAX });
    open.push(...page.items.filter((it) => !["paid", "reclaimed"].includes(it.state)));
    cursor = page.state_cursor;
  }
  return open;
}

async function readPages<P extends Page<unknown>>(
  read: (cursor?: string) => Promise<P>,
  pages: number,
) {
  let all = await read();
  for (let left = pages - 1; left > 0 && all.next_cursor !== null; left--) {
    const page = await read(all.next_cursor);
    all = { ...page, items: [...all.items, ...page.items] };
  }
  return all;
}

/** Pushed news only hurries the next read, so a broken stream costs nothing but time. */
async function listen(wallet: Wallet, signal: AbortSignal, onNews: () => void, pauseMs: number) {
  while (!signal.aborted) {
    try {
      for await (const _news of wallet.updates(signal)) onNews();
    } catch {
      // The reads report any outage.
    }
    await sleep(4 * pauseMs);
  }
}
