// One user's view of both ledgers. Each is read on its own, so that neither's outage hides the other.

import {
  type Bridge,
  type Deposit,
  type DepositChoices,
  IncompleteError,
  type DroppedPayment,
  type Holdings,
  type Keys,
  type ListedPayment,
  type Page,
  type Payment,
  scriptHexOf,
  scriptOf,
  type TransferItem,
  UnreachableError,
  type Wallet,
  type Withdrawal,
} from "@ferrybridge/client";
import { useEffect, useMemo, useRef } from "preact/hooks";
import { followPayments } from "../model/payments.ts";
import { useSite } from "../site.ts";
import { type Live, useInterval, useLive } from "../ui/hooks.ts";
import { useNews } from "./news.ts";
import { type Resending, useResending } from "./resending.ts";
import { type Trial, useTrial } from "./Trial.tsx";

const PAGE_SIZE = 20;
const PAGE_SIZE_MAX = 100;
/** Each ledger is read this often with no news, so a node that keeps some back can't do so for long. */
const UNPROMPTED_MS = 300_000;
const AWAITED = [
  "signing",
  "held",
  "diverted",
  "swept",
  "unsweepable",
  "expiring",
  "queued",
  "batched",
];

export type Ledger = "Quay" | "Keelchain";

export interface Account {
  keys: Keys;
  wallet: Wallet;
  quay: Live<OnQuay>;
  keelchain: Live<OnKeelchain>;
  /** The newest payments on Quay, each proven. Only an indexer lists them. */
  transfers: Live<{ items: TransferItem[]; isWhole: boolean }>;
  /** The deposit address, once Quay is looking out for it. */
  address: Live<string>;
  /** The address to pay now. It throws if there is none. */
  addressToPay: () => Promise<string>;
  /** Whether lenders may advance deposits to it. */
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
  /** The Keelchain height that both lists reach back to. Together they would have gaps below it. */
  reachedHeight: number;
  /** Whether crossings that have left Quay's state are listed too. */
  hasArchive: boolean;
  keelchainHeight: number;
  hasDeepReorg?: boolean;
}

/** Its `balance` leaves out what is `reserved`. */
interface OnKeelchain extends Holdings {
  /** The coins of dropped deposits that a lender has paid for. */
  reserved: number;
  payments: Payment[];
  /** Payments that were dropped, or that failed and are not cancelled. */
  lost: DroppedPayment[];
  /** What this browser has signed lately. */
  sent: ListedPayment[];
  /** By withdrawal, a transaction in the mempool that pays its amount to its address. */
  payouts: Map<number, string>;
}

export function useAccount(keys: Keys): Account {
  const { bridge, pollMs, lateBlocks } = useSite();
  const wallet = useMemo(() => bridge.wallet(keys), [keys]);
  const [pages, settled] = [useRef(1), useRef(new Set<string>())];
  // A hidden tab goes on reading for as long as it may have something to notify of.
  const isAwaited = useRef(false);
  const untilNews = (polls: number) => (hasFailed: boolean) =>
    hasFailed ? polls * pollMs : Infinity;
  const lists = useLive(
    () => readQuay(wallet, pages.current),
    (hasFailed) => (hasFailed ? pollMs : UNPROMPTED_MS),
    [wallet],
    () => isAwaited.current,
  );
  const deepReorg = useLive(() => bridge.hasDeepReorg(), untilNews(1));
  const batched = useRef<Withdrawal[]>([]);
  batched.current = lists.value?.withdrawals.filter((it) => it.state === "batched") ?? [];
  const coins = useLive(
    () => readKeelchain(bridge, wallet, settled.current, batched.current),
    (hasFailed) => (hasFailed ? pollMs : UNPROMPTED_MS),
    [wallet],
    () => isAwaited.current,
  );
  const { payments = [], lost = [], sent = [] } = coins.value ?? {};
  isAwaited.current =
    payments.length > 0 ||
    [...(lists.value?.deposits ?? []), ...(lists.value?.withdrawals ?? [])].some((it) =>
      AWAITED.includes(it.state),
    );
  const transfers = useLive(() => readTransfers(bridge, wallet), untilNews(12), [wallet]);
  useEffect(transfers.refresh, [lists.value?.balance]);
  const keeper = useMemo(() => new AddressKeeper(bridge, wallet), [wallet]);
  const address = {
    ...useLive(() => keeper.renew(), untilNews(4), [wallet]),
    value: keeper.address,
  };
  // A proof doesn't say that it is recent, so the first node could show a page with no floor the past.
  const floor = useLive(() => bridge.quay.refresh().then(lists.refresh), untilNews(12));
  const resending = useResending(wallet);
  const trial = useTrial(wallet);

  const ended = lists.value?.deposits.filter((it) =>
    ["minted", "refunded", "lost"].includes(it.state),
  );
  settled.current = new Set(ended?.map((deposit) => deposit.outpoint));
  const readAgain = (...lives: Live<unknown>[]) => lives.forEach((live) => live.refresh());
  const refresh = () => readAgain(lists, coins);
  const {
    pulse,
    quietAt,
    isElsewhere = false,
  } = useNews(wallet, ({ kind }) => {
    if (["balance", "deposit", "withdrawal", "gap"].includes(kind)) lists.refresh();
    if (kind === "payment" || kind === "gap") transfers.refresh();
    if (kind === "bridge") readAgain(deepReorg, address);
    if (kind === "coins") coins.refresh();
  });
  // What is under way on Keelchain gets deeper with each block, and so does a new roster's announcement.
  const { refund_blocks } = bridge.params;
  const isMoving =
    lost.length > 0 ||
    sent.some((it) => !["buried", "given_up"].includes(it.state)) ||
    payments.some((it) => (it.spender?.confirmations ?? 0) <= refund_blocks);
  useEffect(() => {
    if (isMoving || !wallet.addresses.areAllFollowed) coins.refresh();
    if (keeper.isStandIn) address.refresh();
  }, [pulse?.coins_height, settled.current.size]);
  // No stream tells of the going fee, or of the address that a withdrawal pays. Some tell of no coins.
  const isUnmined =
    batched.current.length > 0 ||
    payments.some((it) => it.mined_height === null) ||
    sent.some((payment) => payment.isFeeTooLow !== undefined);
  useInterval(coins.refresh, pollMs, isUnmined);
  useInterval(coins.refresh, 6 * pollMs, pulse?.coins_height === null);
  const readAll = () => readAgain(floor, lists, deepReorg, coins, transfers, address);
  useInterval(readAll, 6 * pollMs, quietAt !== undefined || isElsewhere);

  const quay = {
    ...lists,
    error: lists.error ?? deepReorg.error,
    value: lists.value && {
      ...lists.value,
      hasDeepReorg: deepReorg.value,
      keelchainHeight: Math.max(lists.value.keelchainHeight, pulse?.keelchain_height ?? 0),
    },
  };
  const keelchain = {
    ...coins,
    value: coins.value && {
      ...coins.value,
      height: Math.max(coins.value.height, pulse?.coins_height ?? 0),
    },
  };
  const lagBlocks =
    (pulse?.coins_height ?? coins.value?.height ?? 0) - (quay.value?.keelchainHeight ?? Infinity);
  const isStalled = quietAt !== undefined && bridge.quay.floor <= quietAt;
  const isQuayDown = quay.error !== undefined || lagBlocks >= lateBlocks || isStalled;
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
    private readonly choices: DepositChoices = {},
  ) {}

  /** It outlasts an outage of Quay, but no other failure: that may be why it is not safe to pay. */
  get address(): string | undefined {
    return this.#opened?.address;
  }

  /** Whether it is an older roster's, until the newest one's announcement is buried. */
  get isStandIn(): boolean {
    const roster = this.#opened?.roster ?? Infinity;
    return this.bridge.rosters.numbered.some(([id]) => id > roster);
  }

  async renew(): Promise<string> {
    const { rosters, quay, announcementReader } = this.bridge;
    const { roster } = await rosters.toPay(quay, announcementReader).catch((error) => {
      if (!(error instanceof UnreachableError)) this.#opened = undefined;
      throw error;
    });
    if (this.#opened?.roster !== roster) {
      if (this.#opened && !rosters.canStandIn(this.#opened.roster)) this.#opened = undefined;
      this.#opened = { roster, address: await this.wallet.depositAddress(this.choices) };
    } else if (!(await this.wallet.isOpen(roster, this.choices))) {
      this.#opened = { roster, address: await this.wallet.depositAddress(this.choices) };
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
    readDropped(wallet),
    wallet.givenUp(),
  ]);
  const sent = await wallet.sent();
  const to = (address: string) =>
    unconfirmed.filter((coin) => coin.script === scriptHexOf(address));
  const payouts = new Map<number, string>();
  for (const { id, address, amount } of batched) {
    const coin = to(address).find((it) => it.value === amount);
    if (coin) payouts.set(id, coin.txid);
  }
  const reserved = dropped.reduce((sum, payment) => sum + (payment.reservedValue ?? 0), 0);
  const balance = Math.max(0, holdings.balance - reserved);
  return {
    ...holdings,
    balance,
    reserved,
    payments,
    lost: [...dropped, ...givenUp],
    sent,
    payouts,
  };
}

/** A payment that another copy of the wallet has cancelled is given up here too, which signs nothing. */
async function readDropped(wallet: Wallet): Promise<DroppedPayment[]> {
  const open = [];
  for (const payment of await wallet.dropped()) {
    const giveUp = () =>
      wallet.giveUp(payment, { feeMax: 0 }).then(
        () => true,
        () => false,
      );
    if (!payment.rival?.isCancellation || !(await giveUp())) open.push(payment);
  }
  return open;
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
  const reachedHeight = Math.max(
    (deposits.next_cursor && deposits.items.at(-1)?.mined_height) || 0,
    (withdrawals.next_cursor && withdrawals.items.at(-1)?.requested_height) || 0,
  );
  return {
    balance,
    reachedHeight,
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

async function readTransfers({ history }: Bridge, { account }: Wallet) {
  try {
    return { items: await history.transfers(account, { limit: PAGE_SIZE }), isWhole: true };
  } catch (error) {
    if (error instanceof IncompleteError) return { items: error.known, isWhole: false };
    throw error;
  }
}
