import { hex } from "@scure/base";
import { accountOf, keyOf } from "./accounts.ts";
import { Addresses } from "./addresses.ts";
import { forgottenDeposit } from "./crossings.ts";
import {
  ALL_CHOICES,
  type DepositChoices,
  type DepositTerms,
  isFeeLarge,
  LargeFeeError,
  withDefaults,
} from "./deposit-terms.ts";
import type { Paging, Reader } from "./reader.ts";
import {
  demand,
  ExpiredError,
  FerryError,
  MayHaveLandedError,
  RefusedError,
  RejectedError,
  UnansweredError,
} from "./errors.ts";
import { Invoicing } from "./invoicing.ts";
import { type Holdings, holdingsOf } from "./keelchain/balance.ts";
import type { StartWorker } from "./keelchain/bulk.ts";
import { withChecksum } from "./keelchain/descriptors.ts";
import { Payer, type Raising } from "./keelchain/payer.ts";
import {
  Deposits,
  type Payment,
  type Refund,
  type RefundQuote,
  type UnsignedRefund,
} from "./keelchain/refunds.ts";
import {
  addressOf,
  type DepositOutput,
  depositOutput,
  scriptHexOf,
  scriptOf,
  type RosterAnnouncement,
} from "./keelchain/scripts.ts";
import { finalized } from "./keelchain/psbts.ts";
import { exported, feeOf, refund, total, type Unsigned } from "./keelchain/transactions.ts";
import type { DroppedPayment, ListedPayment, SentPayment } from "./keelchain/unburied.ts";
import type { Keys } from "./keys.ts";
import { KnownInvoices } from "./known-invoices.ts";
import { listen } from "./listening.ts";
import type { News, Update } from "./news.ts";
import { mapPaced } from "./pacing.ts";
import { checkDestination, checkPayee } from "./payees.ts";
import { cosign } from "./policies.ts";
import type { Confirmed } from "./quay/client.ts";
import { type KeyStanding, PaymentKey } from "./quay/payment-keys.ts";
import { Pending } from "./quay/pending.ts";
import type { Policy } from "./quay/policy.ts";
import { Rejections } from "./quay/rejections.ts";
import {
  type Action,
  feeFor,
  firstNonce,
  openingOf,
  payeeOf,
  type SignedRequest,
  signRequest,
  type Timeout,
  USUAL_LIFETIME_S,
} from "./quay/requests.ts";
import * as rows from "./quay/rows.ts";
import { quayPayeeIn } from "./quay-payees.ts";
import { addressesToReopen, Reopener } from "./reopening.ts";
import { Swaps } from "./swaps/swaps.ts";
import type { Deposit, Hex, Page, ReclaimForm, WithdrawalPage } from "./types.ts";
import { updates } from "./updates.ts";

const PAYMENTS_MAX = 1_000;
const QUOTE_ROUNDS = 6;
const [TRIAL_UNITS, TRIAL_FEE_RATE] = [100_000, 1_000];

/** Nodes take no expiry that is over 30 days ahead, and this leaves an hour for clocks. */
const LIFETIME_S_MAX = 30 * 86_400 - 3_600;

/**
 * A stream takes 64 scripts, and 16 are the user's own. It follows the standard deposit address under this many of the newest
 * rosters, and the other five addresses under the newest few.
 */
const [ROSTERS_FOLLOWED, ROSTERS_FOLLOWED_WHOLE] = [23, 5];

export interface Listening {
  /** From the last `cursor` news of an earlier run. Without one, only payments from now on are told. */
  cursor?: string;
  signal?: AbortSignal;
  /** False keeps the user's own Keelchain addresses from the node, and takes no `coins` from it. */
  coins?: boolean;
}

export interface Paying {
  /** The most to pay miners, such as a `paymentFee` that a person has seen. */
  feeMax?: number;
}

export interface Depositing extends Paying, DepositChoices {
  /** Set it once a person has seen `bridge.quoteDeposit`, and has agreed to a fee of over 5%. */
  acceptsLargeFee?: boolean;
}

export interface Keyed {
  /**
   * Your own name for a payment on Quay or a withdrawal, such as its invoice. Quay pays each key once, so the
   * same call can be made again after any failure, from anywhere. It costs Quay's least fee once more.
   */
  key?: string;
}

export interface Sending {
  /** An account, a tagged address or an invoice's code. The last two have their own memos. */
  to: string;
  amount: number;
  memo?: string;
}

/** A lock can't pay an invoice. */
export interface Locking extends Sending {
  /** The SHA-256 of the secret that pays it. */
  hash: Hex;
  until: Timeout;
}

export interface Withdrawing extends Keyed {
  address: string;
  amount: number;
  /** The most to pay on top. The fee is Quay's price when the request lands, not this. */
  feeMax: number;
  /**
   * Gives up the promise of a payout within 2 hours, so Quay takes it even with no room. It waits
   * behind all others, and can be reclaimed as they can. Set it only for a user who was refused.
   */
  noDeadline?: boolean;
}

/** One user on one bridge. Keep it: each new one begins a run in the account's nonces. */
export class Wallet {
  /** The user's Quay account, to give to whoever pays it. */
  readonly account: string;
  /** Fresh Keelchain addresses, and the coins at all of them. */
  readonly addresses: Addresses;
  /** Asks to be paid, and pays links. */
  readonly invoices: Invoicing;
  /** Crosses between the ledgers with a maker, and no operator. */
  readonly swaps: Swaps;
  readonly #pending: Pending;
  /** The signatures of the pending requests that a call is waiting for. */
  readonly #awaited = new Set<Hex>();
  readonly #rejections: Rejections;
  readonly #payer: Payer;
  /** Deriving one takes a while, and anyone can post announcements. */
  readonly #outputs = new WeakMap<RosterAnnouncement, DepositOutput[]>();
  #nextNonce = firstNonce();
  #isAbandoned = false;

  constructor(
    private readonly bridge: Reader,
    readonly keys: Keys,
  ) {
    this.account = accountOf(keys.accountKey, bridge.network);
    const known = new KnownInvoices(
      bridge.storage,
      `${bridge.network.id}/invoices/${this.account}`,
    );
    this.addresses = new Addresses(bridge, keys, known);
    this.invoices = new Invoicing(bridge, this, known);
    this.#pending = new Pending(bridge.storage, `${bridge.network.id}/pending/${keys.accountKey}`);
    this.#payer = new Payer(bridge, {
      keys,
      addresses: this.addresses,
      isAdvanced: (payment) => this.#isAdvanced(payment),
      isHeard: () => !this.#isAbandoned,
    });
    this.swaps = new Swaps(bridge, this, this.#payer);
    this.#rejections = new Rejections(
      bridge.storage,
      `${bridge.network.id}/rejected/${keys.accountKey}`,
    );
  }

  /** On Quay. */
  balance(): Promise<number> {
    return this.bridge.balance(this.account);
  }

  /** What is mined at the user's own addresses, and not being spent. */
  async keelchainBalance(): Promise<number> {
    const { unspents } = await this.addresses.scan();
    return total(unspents.filter((coin) => coin.spender === null));
  }

  /** That balance and what is on its way to it, at one moment. */
  keelchainHoldings(): Promise<Holdings> {
    return holdingsOf(this.bridge.keelchain, this.addresses);
  }

  /**
   * An address that any wallet can pay, any number of times. Quay is looking out for it.
   *
   * Each combination of `choices` has an address of its own, and the address commits to them.
   */
  async depositAddress(choices: DepositChoices = {}): Promise<string> {
    const { announcementReader, quay, rosters } = this.bridge;
    const terms = this.#terms(choices);
    await this.bridge.checkFounders();
    const { roster, announcement } = await rosters.toPay(quay, announcementReader);
    try {
      await quay.submit(this.sign(openingOf(roster, terms)));
    } catch (error) {
      if (!(error instanceof RejectedError && (await this.isOpen(roster, choices)))) throw error;
    }
    return depositOutput(announcement, this.bridge.params, terms).address;
  }

  /** Whether this is one of the wallet's deposit addresses under any roster that the client has learnt. */
  isDepositAddress(address: string): boolean {
    const outputs = this.bridge.rosters.announcements.flatMap((roster) => this.#outputsOf(roster));
    return outputs.some((output) => output.address === address.toLowerCase());
  }

  /** Whether Quay still looks out for the address under `roster`. Newer addresses evict it. */
  async isOpen(roster: number, choices: DepositChoices = {}): Promise<boolean> {
    return (await this.bridge.quay.get(rows.openAddress(roster, this.#terms(choices)))) !== null;
  }

  /**
   * Opens again each address that Keelchain shows paid and Quay has evicted, so that Quay finds the
   * deposit. {@link news} and {@link updates} do this by themselves.
   */
  async reopenPaid(): Promise<void> {
    const { quay, rosters } = this.bridge;
    await rosters.newest(quay);
    const addresses = rosters.numbered.flatMap(([roster, announcement]) =>
      this.#outputsOf(announcement).map(({ choices, script }) => ({
        roster,
        terms: this.#terms(choices),
        script,
      })),
    );
    for (const { roster, terms } of await addressesToReopen(this.bridge, addresses))
      await quay.submit(this.sign(openingOf(roster, terms)));
  }

  /**
   * Pays an address from the user's Keelchain coins, and returns the payment's outpoint. It conflicts
   * with any payment to that address that failed or was given up, so only one of them can be mined.
   * Only this wallet's storage knows of those. To pay once from anywhere, {@link withdraw} with a key.
   */
  async pay(address: string, amount: number, paying: Paying = {}): Promise<string> {
    refuseKey(paying);
    return this.#payer.inTurn(async (payer) => {
      await this.#checkPayee(address, amount);
      return `${await payer.signAndSend(await payer.draft(address, amount, paying.feeMax))}:0`;
    });
  }

  /** The Keelchain payments that this storage has made lately, newest first, each as it stands. */
  sent(): Promise<ListedPayment[]> {
    return this.#payer.inTurn((payer) => payer.listed());
  }

  /** The payments that Keelchain took and has lost. No other is made until each is sent or given up. */
  dropped(): Promise<DroppedPayment[]> {
    return this.#payer.inTurn((payer) => payer.dropped());
  }

  /** Sends a dropped payment again, unchanged. If its fee is now too low, give it up and pay anew. */
  sendAgain(payment: SentPayment): Promise<void> {
    return this.#payer.inTurn((payer) => payer.sendAgain(payment));
  }

  /**
   * Cancels a dropped or waiting payment, by spending its coin back to the user. Returns the
   * cancellation's txid, or null if no coin was left to spend. It refuses an advanced deposit. A
   * second call raises the fee of a cancellation that is stuck.
   */
  giveUp({ txid }: Pick<SentPayment, "txid">, { feeMax }: Paying = {}): Promise<Hex | null> {
    return this.#payer.inTurn(async (payer) => {
      const draft = await payer.giveUp(txid, feeMax);
      return draft && payer.signAndSend(draft);
    });
  }

  /** What Keelchain's fee would be if {@link giveUp} were called now. */
  async giveUpFee({ txid }: Pick<SentPayment, "txid">): Promise<number> {
    const draft = await this.#payer.inTurn((payer) => payer.cancellation(txid));
    return draft ? feeOf(draft) : 0;
  }

  /** As {@link giveUp}, but it returns the cancellation for an outside wallet to sign. */
  async giveUpPsbt(
    { txid }: Pick<SentPayment, "txid">,
    { feeMax }: Paying = {},
  ): Promise<(Unsigned & { /** The wallet's own address that it pays. */ to: string }) | null> {
    const draft = await this.#payer.inTurn((payer) => payer.giveUp(txid, feeMax));
    return draft && { ...exported(this.keys, draft), to: addressOf(draft.outputs[0]!.script) };
  }

  /** Replaces a payment that waits in the mempool by one at the going rate, and returns its outpoint. */
  speedUp(txid: Hex, raising: Raising = {}): Promise<string> {
    return this.#payer.inTurn(async (payer) => {
      return `${await payer.signAndSend(await payer.replacement(txid, raising))}:0`;
    });
  }

  /** The whole fee of what {@link speedUp} would send now. */
  async speedUpFee(txid: Hex, { amountMin }: Raising = {}): Promise<number> {
    return this.#payer.inTurn((payer) => payer.replacementFee(txid, { amountMin }));
  }

  /** What {@link speedUp} would send, for an outside wallet to sign and this one to broadcast. */
  async speedUpPsbt(txid: Hex, raising: Raising = {}): Promise<Unsigned> {
    return exported(this.keys, await this.#payer.inTurn((it) => it.replacement(txid, raising)));
  }

  /** The payments that failed or were given up, and that nothing keeps from being mined yet. */
  givenUp(): Promise<SentPayment[]> {
    return this.#payer.inTurn((payer) => payer.givenUp());
  }

  /** What Keelchain's fee would be if {@link pay} were called now. */
  async paymentFee(address: string, amount: number): Promise<number> {
    await this.#checkPayee(address, amount);
    return feeOf(await this.#payer.inTurn((payer) => payer.draft(address, amount)));
  }

  /** The most that {@link pay} could pay now. It leaves coins that are worth less than their fee. */
  paymentMax(address: string): Promise<number> {
    return this.#payer.inTurn((payer) => payer.max(address));
  }

  /** What {@link pay} would send, for an outside wallet to sign. */
  async paymentPsbt(address: string, amount: number, paying: Paying = {}): Promise<Unsigned> {
    refuseKey(paying);
    await this.#checkPayee(address, amount);
    const draft = await this.#payer.inTurn((payer) => payer.draft(address, amount, paying.feeMax));
    return exported(this.keys, draft);
  }

  /** Sends the transaction that was exported as `txid`, now that its PSBT is signed. */
  async broadcast(txid: Hex, psbt: string | Uint8Array): Promise<Hex> {
    const transaction = await signedAs(txid, psbt, this.bridge.signingWorker);
    const isRefund = transaction.getInput(0).sequence === this.bridge.params.refund_blocks;
    if (!isRefund) return this.#payer.inTurn((payer) => payer.sendSigned(transaction));
    await this.bridge.keelchain.send(transaction.hex);
    return txid;
  }

  /** With these another wallet can watch this one. Never pay a deposit address taken from here. */
  async descriptors(): Promise<{ keelchain: string; change: string | null; deposits: string[] }> {
    const { deposits, announcementError } = await this.#onKeelchain();
    if (announcementError) throw announcementError;
    // In the order of their scripts, as the command line lists them.
    const addresses = new Map(
      deposits.outputs.map(({ script, address }) => [hex.encode(script), address]),
    );
    const scripts = [...addresses.keys()].sort();
    const watching = scripts.map((script) => withChecksum(`addr(${addresses.get(script)})`));
    return {
      keelchain: this.keys.descriptor,
      change: this.keys.changeDescriptor ?? null,
      deposits: watching,
    };
  }

  /**
   * Pays the deposit address, unless the amount would not be minted at today's fees. If over 5% of it
   * would go in fees, it throws a {@link LargeFeeError} with the quote, unless that was accepted.
   */
  async deposit(amount: number, choices: Depositing = {}): Promise<string> {
    refuseKey(choices);
    const quote = await this.bridge.quoteDeposit(amount, choices);
    if (isFeeLarge(quote) && !choices.acceptsLargeFee) throw new LargeFeeError(quote);
    return this.pay(await this.depositAddress(choices), amount, choices);
  }

  /**
   * Pays an account, or a tagged address or an invoice's code, which have their own memos. Anyone can
   * read `memo`. It takes at most 256 bytes, and each adds to the fee.
   */
  async send(payee: string, amount: number, memo = "", { key }: Keyed = {}): Promise<Confirmed> {
    return this.#spend({ transfer: this.#paymentOf({ to: payee, amount, memo }) }, key);
  }

  /** Makes from 1 to 1,000 payments, all or none. Each payee sees an ordinary transfer. */
  async sendMany(payments: Sending[], { key }: Keyed = {}): Promise<Confirmed> {
    if (payments.length < 1 || payments.length > PAYMENTS_MAX)
      throw new FerryError(`one request makes from 1 to ${PAYMENTS_MAX} payments`);
    const terms = await mapPaced(payments, (payment) => this.#paymentOf(payment));
    return this.#spend({ pay_many: { payments: terms } }, key);
  }

  /** Holds coins until a secret is shown, or else they return. The answer's `id` names the lock. */
  async lock({ hash, until, ...payment }: Locking, { key }: Keyed = {}): Promise<Confirmed> {
    return this.#spend({ lock: { ...this.#paymentOf(payment), hash, timeout: until } }, key);
  }

  /** Gives a lock that is for this account back to its payer. */
  async decline(lock: Hex): Promise<Confirmed> {
    return this.submit(this.sign({ decline: { lock } }));
  }

  /** For an account that this key owns alone. With more owners, see `bridge.policies.propose`. */
  async setPolicy(policy: Policy): Promise<Confirmed> {
    const { policies } = this.bridge;
    const proposal = await policies.propose(this.account, { set_policy: policy }, USUAL_LIFETIME_S);
    return policies.submit(cosign(this.keys, proposal));
  }

  #paymentOf({ to, amount, memo = "" }: Sending) {
    const { account, memo: fixed } = quayPayeeIn(to, this.bridge.network);
    if (fixed && memo) throw new FerryError("that payee takes no memo, since it has one in it");
    return { to: keyOf(account, this.bridge.network), amount, memo: fixed ?? memo };
  }

  /** Returns the id of each part. */
  async withdraw(withdrawing: Withdrawing): Promise<number[]> {
    const { address, amount, key } = withdrawing;
    const parts = Math.ceil(amount / this.bridge.published.settings.batch_max);
    const check = () => this.#checkPayee(address, Math.floor(amount / parts));
    const { number: first } = await this.#spend(withdrawalAction(withdrawing), key, check);
    demand(first !== null, "an accepted withdrawal has no number");
    return Array.from({ length: parts }, (_, part) => first + part);
  }

  /** What Quay proves of the payment with this key. */
  async keyStanding(key: string): Promise<KeyStanding> {
    await this.bridge.quay.refresh();
    return this.#keyOf(key).standing();
  }

  /** Sees to it that a key which is unpaid stays so, and returns its final standing. */
  async closeKey(key: string): Promise<KeyStanding> {
    const [{ quay }, { digest }] = [this.bridge, this.#keyOf(key)];
    const request = this.sign(
      { close_key: { key: digest } },
      undefined,
      await quay.boundedExpiry(),
    );
    try {
      await quay.submit(request);
      return { is: "closed" };
    } catch (error) {
      const standing = await this.keyStanding(key);
      if (standing.is === "unpaid") throw error;
      return standing;
    }
  }

  /** The largest withdrawal that the balance covers with its fees and Quay has room for, on one node's word. */
  async withdrawalMax(address: string, { key }: Keyed = {}): Promise<number> {
    const [balance, limits] = await Promise.all([this.balance(), this.bridge.limits()]);
    const budget = balance - this.bridge.network.fee * (key === undefined ? 1 : 2);
    const most = Math.min(budget, limits.withdrawal_max, limits.withdrawal_room);
    let [amount, best] = [most, 0];
    // The fee grows far more slowly than the amount, so each round comes closer.
    for (
      let round = 0;
      round < QUOTE_ROUNDS && amount !== best && amount >= limits.withdrawal_min;
      round++
    ) {
      const { fee } = await this.bridge.quoteWithdrawal(amount, address);
      if (amount + fee <= budget) best = Math.max(best, amount);
      amount = Math.min(most, budget - fee);
    }
    return best;
  }

  /** Takes the timeout path for a withdrawal that is `reclaimable`. */
  async reclaim(withdrawal: number, form: ReclaimForm = "on_quay"): Promise<Confirmed> {
    return this.submit(this.sign({ bridge: { reclaim: { withdrawal, form } } }));
  }

  /** Gets back a withdrawal that is still `queued`, with its operator's fee. It is free. */
  async cancel(withdrawal: number): Promise<Confirmed> {
    return this.submit(this.sign({ bridge: { cancel: { withdrawal } } }));
  }

  async deposits(paging?: Paging): Promise<Page<Deposit>> {
    const page = await this.bridge.deposits(this.account, paging);
    return { ...page, items: page.items.filter((it) => this.#isOwn(it)) };
  }

  /** A deposit that another key can take back is the wallet's only once the account has its coins. */
  #isOwn({ refund_key, minted, advanced }: Deposit): boolean {
    return refund_key === this.keys.refundKey || minted !== null || advanced !== null;
  }

  /** As `bridge.deposit`, but one that Quay has forgotten is followed on Keelchain to its Refund. */
  async findDeposit(outpoint: string): Promise<Deposit | null> {
    const listed = await this.bridge.deposit(outpoint);
    if (listed) return listed;
    const payment = await (await this.#onKeelchain()).deposits.timedOut(outpoint.toLowerCase());
    return payment && forgottenDeposit(payment, this.account, this.bridge.params.burial_blocks);
  }

  withdrawals(paging?: Paging): Promise<WithdrawalPage> {
    return this.bridge.withdrawals(this.account, paging);
  }

  /**
   * The balance, crossings and Keelchain coins as they stand, and then each payment and each change,
   * until `signal` or a `break`. It moves to another node if one fails, lies or goes quiet.
   */
  async *news({
    cursor,
    signal = new AbortController().signal,
    coins = true,
  }: Listening = {}): AsyncGenerator<News> {
    const scripts = () => {
      const newest = this.bridge.rosters.announcements.slice(-ROSTERS_FOLLOWED);
      const outputs = newest.flatMap((roster, nth) =>
        this.#outputsOf(roster).slice(
          0,
          nth < newest.length - ROSTERS_FOLLOWED_WHOLE ? 1 : undefined,
        ),
      );
      const deposits = outputs.map(({ script }) => hex.encode(script));
      return coins ? [...this.addresses.followed(), ...deposits] : deposits;
    };
    const reopener = new Reopener(() => this.reopenPaid());
    for await (let news of listen(
      this.bridge,
      { account: this.account, scripts, cursor },
      signal,
    )) {
      if (news.kind === "deposit" && !this.#isOwn(news.item)) continue;
      if (!coins && news.kind === "coins") continue;
      if (!coins && news.kind === "head") news = { ...news, coins_height: null };
      reopener.hear(news);
      yield news;
    }
  }

  /** The newest crossings as they are, and then as they change, until `signal` or a `break`. */
  async *updates(signal = new AbortController().signal, limit = 25): AsyncGenerator<Update> {
    const news = (signal: AbortSignal) => this.news({ signal });
    for await (const it of updates(this.bridge, { account: this.account, limit, news }, signal)) {
      if (it.kind !== "deposit" || this.#isOwn(it.item)) yield it;
    }
  }

  /** Deposits that are not yet swept or refunded, on Keelchain's word alone. */
  async payments(): Promise<Payment[]> {
    return (await this.#onKeelchain()).deposits.list();
  }

  /**
   * Takes back every deposit that has timed out, or only `outpoint`. It makes no call to Quay. It pays
   * the going rate, or `unitsAVbyte`: a higher one replaces a Refund or a Sweep that is stuck.
   */
  refund(unitsAVbyte?: number, outpoint?: string): Promise<Refund[]> {
    return this.#refunds((deposits) => deposits.refund(this.keys, { unitsAVbyte, outpoint }));
  }

  /** What {@link refund} would send, for an outside wallet to sign. */
  refundPsbts(unitsAVbyte?: number, outpoint?: string): Promise<UnsignedRefund[]> {
    return this.#refunds((deposits) => deposits.refundPsbts(this.keys, { unitsAVbyte, outpoint }));
  }

  /**
   * The Refund of a deposit that doesn't exist. Some devices won't sign for a leaf, and could never
   * take a deposit back, so have an outside wallet sign this before its address is paid.
   */
  trialRefundPsbt(): Unsigned {
    const { params, rosters } = this.bridge;
    const coin = { txid: "ff".repeat(32), vout: 0, value: TRIAL_UNITS };
    const output = this.#outputsOf(rosters.announcements[0]!)[0]!;
    const draft = refund(this.keys, { coin, output, blocks: params.refund_blocks }, TRIAL_FEE_RATE);
    return exported(this.keys, draft);
  }

  /** Throws unless `psbt` is that trial, with a good signature. */
  async checkTrialRefund(psbt: string | Uint8Array): Promise<void> {
    await signedAs(this.trialRefundPsbt().txid, psbt);
  }

  /** What each Refund would pay at the going rate. Give {@link refund} that rate to pay just that. */
  refundFees(outpoint?: string): Promise<RefundQuote[]> {
    return this.#refunds((deposits) => deposits.refundFees(this.keys, { outpoint }));
  }

  /**
   * Two requests with one nonce can't both land, so each gets a new one unless one is given. It expires
   * in two minutes, or at `expiry_s`: seconds of Unix time, at most 30 days ahead.
   */
  sign(
    action: Action,
    nonce = this.#nextNonce++,
    expiry_s = this.bridge.quay.usualExpiry(),
  ): SignedRequest {
    if (!Number.isInteger(expiry_s) || expiry_s <= 0 || expiry_s >= 2 ** 32) {
      throw new FerryError("an expiry must be whole seconds of Unix time");
    }
    const { id, fee } = this.bridge.network;
    return signRequest(this.keys, id, { nonce, expiry_s, fee: feeFor(action, fee), action });
  }

  signWithdrawal(withdrawing: Withdrawing, nonce?: number, expiry_s?: number): SignedRequest {
    const [action, { key }] = [withdrawalAction(withdrawing), withdrawing];
    if (key === undefined) return this.sign(action, nonce, expiry_s);
    return this.sign({ keyed: { key: this.#keyOf(key).digest, action } }, nonce, expiry_s);
  }

  /** Sends a request, which stays in storage for {@link resume} until it has an answer. */
  async submit(request: SignedRequest): Promise<Confirmed> {
    this.#pending.add(request);
    this.#awaited.add(request.signature);
    try {
      const confirmed = await this.resend(request);
      this.#handOver(request);
      return confirmed;
    } finally {
      this.#awaited.delete(request.signature);
    }
  }

  /** The requests that were sent, and whose outcome nobody has been given yet. */
  get pending(): SignedRequest[] {
    return this.#pending.all;
  }

  /** Those of them that no call is waiting for. Their payees can't be paid meanwhile. */
  get unanswered(): SignedRequest[] {
    return this.pending.filter((it) => !this.#awaited.has(it.signature));
  }

  /** Sends those again, and returns what came of each. */
  async resume(): Promise<(Confirmed | FerryError)[]> {
    const requests = this.unanswered;
    const outcomes = await Promise.all(
      requests.map((it) => this.resend(it).catch((error) => error)),
    );
    requests.forEach((it, nth) => outcomes[nth] instanceof Error || this.#handOver(it));
    return outcomes;
  }

  /** Sends one again. If it is confirmed, it stays unanswered until {@link dismiss} is called. */
  async resend(request: SignedRequest): Promise<Confirmed> {
    const { nonce, action } = request;
    try {
      const confirmed = await this.bridge.quay.submit(request);
      this.#rejections.settle(nonce);
      return confirmed;
    } catch (error) {
      if (error instanceof RejectedError) this.#rejections.note(request);
      else if (error instanceof RefusedError) this.#rejections.settle(nonce);
      else if (error instanceof ExpiredError) this.#rejections.expire(request);
      else if (error instanceof MayHaveLandedError) {
        this.#rejections.note(request);
        const payee = payeeOf(action)!;
        error.requests = this.#rejections.idsOf({ nonce, payee });
        error.dismiss = this.#onceRead(() => this.#rejections.dismiss({ nonce, payee }));
      } else throw error;
      this.dismiss(request);
      throw error;
    }
  }

  /** What forgets an outcome. It does nothing in an abandoned wallet, whose outcomes nobody reads. */
  #onceRead(forget: () => void): () => void {
    return () => void (this.#isAbandoned || forget());
  }

  /** Forgets a request, now that whoever asked for it knows its outcome. */
  dismiss(request: SignedRequest): void {
    if (!this.#isAbandoned) this.#pending.erase(request);
  }

  /**
   * Call this when nobody will read the results of the calls that are under way. Their requests stay
   * in storage however they end, so the next wallet for these keys finds them `unanswered`. Their
   * Keelchain payments stay in doubt, so it doesn't make those again unasked.
   */
  abandon(): void {
    this.#isAbandoned = true;
  }

  #handOver(request: SignedRequest): void {
    if (!this.#isAbandoned) this.#pending.handOver(request);
  }

  #keyOf(name: string): PaymentKey {
    return new PaymentKey(this.bridge.quay, this.keys.accountKey, name);
  }

  /** `check` runs before anything is signed, unless the key is paid already. */
  async #spend(
    action: Action,
    keyName: string | undefined,
    check?: () => Promise<void>,
  ): Promise<Confirmed> {
    if (keyName === undefined) {
      if (check) await check();
      return this.#signPayment(action, (it) => this.submit(it));
    }
    const [key, { quay }] = [this.#keyOf(keyName), this.bridge];
    const earlier = await key.confirmationOf(action);
    if (earlier) return earlier;
    await check?.();
    // What became of this one request says nothing of the key, which another may have paid.
    const byTheKey = async (error: unknown) => {
      const answers = [RejectedError, RefusedError, ExpiredError, MayHaveLandedError];
      const isDenied = (error as Error).cause instanceof RejectedError;
      if (!isDenied && !answers.some((it) => error instanceof it)) throw error;
      const confirmed = await key.confirmationOf(action);
      if (confirmed) return confirmed;
      throw error instanceof MayHaveLandedError ? new RefusedError("its key is unpaid") : error;
    };
    const keyed = { key: key.digest, action };
    return this.#signPayment({ keyed }, (it) => quay.submit(it).catch(byTheKey));
  }

  /**
   * Pays nobody whose last payment may have been made unawares. It signs with the nonce of a rejected
   * request that hasn't expired, if there is one, so that only one can land.
   */
  async #signPayment(
    action: Action,
    send: (request: SignedRequest) => Promise<Confirmed>,
  ): Promise<Confirmed> {
    const [payee, { quay }] = [payeeOf(action)!, this.bridge];
    const checkAnswered = () => {
      if (this.unanswered.some((it) => payeeOf(it.action) === payee)) throw new UnansweredError();
    };
    checkAnswered();
    // Other calls change things while this one waits, so each wait is followed by a new look.
    for (let open: number | undefined; ;) {
      const usual = await quay.boundedExpiry();
      checkAnswered();
      const { earlier, mustWait } = this.#rejections.inTheWayOf(action, this.pending);
      if (!earlier) return send(this.sign(action, undefined, usual));
      const dismiss = this.#onceRead(() => this.#rejections.dismiss(earlier));
      const expiry = Math.max(usual, this.#rejections.latestExpiry(earlier.nonce));
      const isMisdated = expiry > usual + LIFETIME_S_MAX;
      if (earlier.isSpent) {
        const error = new MayHaveLandedError(dismiss, isMisdated ? MISDATED : undefined);
        error.requests = this.#rejections.idsOf(earlier);
        if (error.requests.length === 1) error.request = error.requests[0];
        throw error;
      }
      if (isMisdated) {
        this.#rejections.markSpent(earlier.nonce);
        continue;
      }
      if (earlier.nonce === open) {
        if (mustWait) throw new RejectedError(STILL_OPEN);
        return send(this.sign(action, open, expiry));
      }
      const fate = await quay.fate({ account: this.keys.accountKey, ...earlier });
      if (fate === "open") open = earlier.nonce;
      else if (fate === "neverExecuted") this.#rejections.expire(earlier);
      else this.#rejections.markSpent(earlier.nonce);
    }
  }

  #terms(choices: DepositChoices): DepositTerms {
    const { accountKey, refundKey } = this.keys;
    return { accountKey, refundKey, ...withDefaults(choices) };
  }

  /** Throws if the coins are known to be lost there. The wallet knows its own addresses without Quay. */
  async #checkPayee(address: string, amount: number): Promise<void> {
    await this.addresses.load();
    if (this.addresses.has(scriptOf(address))) return;
    if (!this.isDepositAddress(address)) return checkPayee(this.bridge, address, amount);
    const { settings } = this.bridge.published;
    checkDestination({ bridgeScript: null, isDepositAddress: true }, amount, settings);
  }

  async #refunds<T>(make: (deposits: Deposits) => Promise<T[]>): Promise<T[]> {
    const { deposits, announcementError } = await this.#onKeelchain();
    const refunds = await make(deposits);
    if (refunds.length === 0 && announcementError) throw announcementError;
    return refunds;
  }

  /** An advance counts no longer if its deposit still lacks a coin when it would have timed out. */
  async #isAdvanced({ txid, payee, coins }: SentPayment): Promise<boolean> {
    const { outputs } = (await this.#onKeelchain()).deposits;
    if (!outputs.some((it) => hex.encode(it.script) === payee)) return false;
    await this.bridge.quay.refresh();
    const { keelchain, params, quay } = this.bridge;
    const advance = (await quay.get(rows.deposit(`${txid}:0`)))?.advance;
    if (!advance) return false;
    if ((await keelchain.height()) > advance.at + params.refund_blocks) {
      const spenders = await keelchain.spenders(coins);
      for (const coin of coins.filter((_, at) => !spenders[at]))
        if (!(await keelchain.unspent(coin))) return false;
    }
    return true;
  }

  /** The wallet's address for each combination of choices, the standard one first. */
  #outputsOf(announcement: RosterAnnouncement): DepositOutput[] {
    const derive = (choices: DepositChoices) =>
      depositOutput(announcement, this.bridge.params, this.#terms(choices));
    const outputs = this.#outputs.get(announcement) ?? ALL_CHOICES.map(derive);
    this.#outputs.set(announcement, outputs);
    return outputs;
  }

  /** Anyone can flood the announcement script, so the rosters that this client knows don't depend on it. */
  async #onKeelchain(): Promise<{ deposits: Deposits; announcementError: unknown }> {
    const { announcementReader, keelchain, params, rosters } = this.bridge;
    let announcementError: unknown;
    const posted = await announcementReader
      .read()
      .catch((error) => ((announcementError = error), []));
    const announcements = [...rosters.announcements, ...posted.map((it) => it.announcement)];
    const outputs = announcements.flatMap((roster) => this.#outputsOf(roster));
    return { deposits: new Deposits(keelchain, outputs, params), announcementError };
  }
}

const MISDATED =
  "an earlier request to that payee is dated too far ahead to be replaced, and could land near " +
  "that date, so nothing was signed";
const STILL_OPEN =
  "an earlier request to that payee could still land beside this one, so nothing was signed. " +
  "Try again once it has expired";

/** A program in plain JavaScript that gives a key must not believe that its call is safe to repeat. */
function refuseKey(options: Paying & Keyed): void {
  if (options.key !== undefined)
    throw new FerryError(
      "nothing was sent: a payment on Keelchain takes no key, since Keelchain can't keep a key " +
        "from being paid twice. To pay an address once, use withdraw with a key",
    );
}

async function signedAs(txid: Hex, psbt: string | Uint8Array, start?: StartWorker) {
  const { transaction } = await finalized(psbt, start);
  if (transaction.id === txid) return transaction;
  throw new FerryError("that PSBT is of another transaction");
}

function withdrawalAction({ address, amount, feeMax, noDeadline }: Withdrawing): Action {
  const terms = { script: scriptHexOf(address), amount, fee_max: feeMax };
  return noDeadline
    ? { bridge: { withdraw_without_deadline: terms } }
    : { bridge: { withdraw: terms } };
}
