import { hex } from "@scure/base";
import type { Transaction } from "@scure/btc-signer";
import { accountOf, keyOf } from "./accounts.ts";
import { checkUnits } from "./amounts.ts";
import type { Paging, Reader } from "./reader.ts";
import {
  demand,
  DroppedError,
  FerryError,
  MayHaveLandedError,
  RefusedError,
  RejectedError,
  UnansweredError,
} from "./errors.ts";
import { withChecksum } from "./keelchain/descriptors.ts";
import { Deposits, type Payment, type Refund, type UnsignedRefund } from "./keelchain/refunds.ts";
import {
  type DepositOutput,
  depositOutput,
  scriptHexOf,
  scriptOf,
  type RosterAnnouncement,
} from "./keelchain/scripts.ts";
import {
  type Coin,
  exported,
  feeOf,
  finalized,
  payment,
  paymentMax,
  signed,
  txidOf,
  UNIT_FOR_EACH_VBYTE,
  type Unsigned,
} from "./keelchain/transactions.ts";
import { coinsOf, type SentPayment, Unburied } from "./keelchain/unburied.ts";
import type { Keys } from "./keys.ts";
import type { Confirmed } from "./quay/client.ts";
import { Rejections } from "./quay/rejections.ts";
import {
  type Action,
  firstNonce,
  newSalt,
  payeeOf,
  requestId,
  type SignedRequest,
  signRequest,
  transferFee,
} from "./quay/requests.ts";
import * as rows from "./quay/rows.ts";
import { Kept } from "./storage.ts";
import { inTurn } from "./turns.ts";
import type { Deposit, Hex, Page, ReclaimForm, WithdrawalPage } from "./types.ts";
import { type Update, updates } from "./updates.ts";

const QUOTE_ROUNDS = 6;
const COIN_UNCONFIRMED =
  "an earlier payment to that address could be mined beside this one; pay after the next block";

export interface Withdrawing {
  address: string;
  amount: number;
  /** The most to pay on top. The fee is Quay's price when the request lands, not this. */
  feeMax: number;
}

/** One user on one bridge. Keep it: each new one leaves a gap in the account's nonces. */
export class Wallet {
  /** The user's Quay account, to give to whoever pays it. */
  readonly account: string;
  readonly #pending: Kept<SignedRequest[]>;
  /** The signatures of the pending requests that a call is waiting for. */
  readonly #awaited = new Set<Hex>();
  readonly #rejections: Rejections;
  /** By the payee's script, a coin of each Keelchain payment that was given up, or not seen to be taken. */
  readonly #inDoubt: Kept<Record<Hex, string[] | undefined>>;
  readonly #unburied: Unburied;
  /** Deriving one takes a while, and anyone can post announcements. */
  readonly #outputs = new WeakMap<RosterAnnouncement, DepositOutput>();
  readonly #salt = newSalt();
  #nextNonce = firstNonce();
  #isAbandoned = false;

  constructor(
    private readonly bridge: Reader,
    readonly keys: Keys,
  ) {
    this.account = accountOf(keys.accountKey, bridge.network);
    this.#pending = new Kept(bridge.storage, `${bridge.network.id}/pending/${keys.accountKey}`, []);
    this.#inDoubt = new Kept(bridge.storage, `${bridge.network.id}/doubted/${keys.refundKey}`, {});
    this.#unburied = new Unburied(
      bridge.storage,
      `${bridge.network.id}/unburied/${keys.refundKey}`,
      bridge.params.burial_blocks,
      bridge.keelchain,
      scriptOf(keys.address),
    );
    this.#rejections = new Rejections(
      bridge.storage,
      `${bridge.network.id}/rejected/${keys.accountKey}`,
    );
  }

  /** On Quay. */
  balance(): Promise<number> {
    return this.bridge.balance(this.account);
  }

  /** What is mined at the user's own address, and not being spent. */
  async keelchainBalance(): Promise<number> {
    return (await this.#coins()).reduce((sum, coin) => sum + coin.value, 0);
  }

  /**
   * An address that any wallet can pay, any number of times. Quay is looking out for it.
   *
   * With `fast`, lenders may advance the deposits that reach it from now on. Left out, that stays as
   * it is. A change costs Quay's fee, except that a new account turns it on for nothing.
   */
  async depositAddress(choice: { fast?: boolean } = {}): Promise<string> {
    const [{ announcementReader, quay, rosters, network }, { refundKey }] = [
      this.bridge,
      this.keys,
    ];
    await this.bridge.checkFounders();
    const { roster, announcement } = await rosters.toPay(quay, announcementReader);
    const fast = choice.fast ?? (await this.#opened(roster))?.fast ?? false;
    const action = { bridge: { open_address: { roster, refund_key: refundKey, fast } } };
    try {
      await this.#toQuay(this.sign(action));
    } catch (error) {
      const opened = error instanceof RejectedError ? await this.#opened(roster) : null;
      if (!opened) throw error;
      if (choice.fast !== undefined && opened.fast !== fast) {
        const paid = { nonce: this.#nextNonce++, fee: network.fee, action };
        await this.#toQuay(signRequest(this.keys, network.id, paid));
      }
    }
    return depositOutput(announcement, this.bridge.params, this.keys).address;
  }

  /** Whether lenders may advance deposits to {@link depositAddress}. */
  async isFast(): Promise<boolean> {
    const { roster } = await this.bridge.rosters.toPay(
      this.bridge.quay,
      this.bridge.announcementReader,
    );
    return (await this.#opened(roster))?.fast ?? false;
  }

  /** Whether Quay still looks out for the address under `roster`. Newer addresses evict it. */
  async isOpen(roster: number): Promise<boolean> {
    return (await this.#opened(roster)) !== null;
  }

  /**
   * Pays an address from the user's Keelchain coins, and returns the payment's outpoint. After a
   * failure, the next payment to that address spends one of the same coins, so only one can be mined.
   * A program's payments from one key are made in turn, since a coin shows as free until it is sent.
   */
  pay(address: string, amount: number): Promise<string> {
    return inTurn(this.keys.address, async () => {
      const transaction = signed(this.keys, await this.#payment(address, amount));
      return `${await this.#send(transaction)}:0`;
    });
  }

  /** The payments that Keelchain took and has lost. No other is made until each is sent or given up. */
  async dropped(): Promise<SentPayment[]> {
    return this.#unburied.isEmpty ? [] : (await this.#unburied.look()).dropped;
  }

  /** Sends a dropped payment again, unchanged. If its fee is now too low, give it up and pay anew. */
  async sendAgain({ transaction }: SentPayment): Promise<void> {
    await this.bridge.keelchain.call("sendrawtransaction", [transaction]);
  }

  /** A node may have kept it, so the next payment to its address spends one of the same coins. */
  giveUp({ txid, payee, coins }: SentPayment): void {
    this.#doubt(payee, coins[0]!);
    this.#unburied.giveUp(txid);
  }

  /** The payments that were given up, and that a node which kept them could still have mined. */
  givenUp(): Promise<SentPayment[]> {
    return this.#unburied.givenUp();
  }

  /** What Keelchain's fee would be if {@link pay} were called now. */
  async paymentFee(address: string, amount: number): Promise<number> {
    return feeOf(await this.#payment(address, amount));
  }

  /** The most that {@link pay} could pay now. */
  async paymentMax(address: string): Promise<number> {
    const [coins, feeRate] = await Promise.all([this.#coins(), this.bridge.keelchain.feeRate()]);
    return paymentMax(this.keys, coins, scriptOf(address), feeRate);
  }

  /** What {@link pay} would send, for an outside wallet to sign. */
  async paymentPsbt(address: string, amount: number): Promise<Unsigned> {
    return exported(this.keys, await this.#payment(address, amount));
  }

  /** Sends the transaction that was exported as `txid`, now that its PSBT is signed. */
  async broadcast(txid: Hex, psbt: string | Uint8Array): Promise<Hex> {
    const transaction = finalized(psbt);
    if (transaction.id !== txid) throw new FerryError("that PSBT is of another transaction");
    return inTurn(this.keys.address, async () => {
      await this.#unburied.checkNew(transaction);
      return this.#send(transaction);
    });
  }

  /** With these another wallet can watch this one. Never pay a deposit address taken from here. */
  async descriptors(): Promise<{ keelchain: string; deposits: string[] }> {
    const { deposits, announcementError } = await this.#onKeelchain();
    if (announcementError) throw announcementError;
    const addresses = new Set(deposits.outputs.map((output) => output.address));
    const watching = [...addresses].map((address) => withChecksum(`addr(${address})`));
    return { keelchain: this.keys.descriptor, deposits: watching };
  }

  /** Pays the deposit address, unless the amount is one that would not be minted. */
  async deposit(amount: number, choice: { fast?: boolean } = {}): Promise<string> {
    await this.bridge.quoteDeposit(amount);
    return this.pay(await this.depositAddress(choice), amount);
  }

  /** Anyone can read `memo`. It takes at most 256 bytes, and each adds to the fee. */
  async send(account: string, amount: number, memo = ""): Promise<Confirmed> {
    return this.#spend({ transfer: { to: keyOf(account, this.bridge.network), amount, memo } });
  }

  /** Returns the id of each part. */
  async withdraw(withdrawing: Withdrawing): Promise<number[]> {
    const { number: first } = await this.#spend(withdrawalAction(withdrawing));
    demand(first !== null, "an accepted withdrawal has no number");
    const parts = Math.ceil(withdrawing.amount / this.bridge.published.settings.batch_max);
    return Array.from({ length: parts }, (_, part) => first + part);
  }

  /** The largest withdrawal that the balance covers with its fees and Quay has room for, on one node's word. */
  async withdrawalMax(address: string): Promise<number> {
    const [balance, limits] = await Promise.all([this.balance(), this.bridge.limits()]);
    const budget = balance - this.bridge.network.fee;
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

  deposits(paging?: Paging): Promise<Page<Deposit>> {
    return this.bridge.deposits(this.account, paging);
  }

  withdrawals(paging?: Paging): Promise<WithdrawalPage> {
    return this.bridge.withdrawals(this.account, paging);
  }

  /** The newest crossings as they are, and then as they change, until `signal` or a `break`. */
  updates(signal = new AbortController().signal, limit = 25): AsyncGenerator<Update> {
    return updates(this.bridge, { account: this.account, limit }, signal);
  }

  /** Deposits that are not yet swept or refunded, on Keelchain's word alone. */
  async payments(): Promise<Payment[]> {
    return (await this.#onKeelchain()).deposits.list();
  }

  /**
   * Takes back every deposit that has timed out. It makes no call to Quay. It pays the going rate,
   * or `unitsAVbyte`: a higher one replaces a Refund or a Sweep that is stuck.
   */
  refund(unitsAVbyte?: number): Promise<Refund[]> {
    return this.#refunds((deposits) => deposits.refund(this.keys, unitsAVbyte));
  }

  /** What {@link refund} would send, for an outside wallet to sign. */
  refundPsbts(unitsAVbyte?: number): Promise<UnsignedRefund[]> {
    return this.#refunds((deposits) => deposits.refundPsbts(this.keys, unitsAVbyte));
  }

  /**
   * Two requests with one nonce can't both land. Each gets a new one and this wallet's salt, unless
   * a nonce is given: any wallet then signs the very same request.
   */
  sign(action: Action, nonce?: number, salt = nonce === undefined ? this.#salt : 0): SignedRequest {
    nonce ??= this.#nextNonce++;
    const isFree = payeeOf(action) === null;
    const { id } = this.bridge.network;
    const memo = "transfer" in action ? action.transfer.memo : "";
    const fee = transferFee(this.bridge.network.fee, memo);
    return signRequest(this.keys, id, { nonce, fee: isFree ? 0 : fee, action, salt });
  }

  signWithdrawal(withdrawing: Withdrawing, nonce?: number): SignedRequest {
    return this.sign(withdrawalAction(withdrawing), nonce);
  }

  /** Sends a request, which stays in storage for {@link resume} until it has an answer. */
  async submit(request: SignedRequest): Promise<Confirmed> {
    this.#pending.set([...this.#pendingBut(request), request]);
    this.#awaited.add(request.signature);
    try {
      const confirmed = await this.resend(request);
      this.dismiss(request);
      return confirmed;
    } finally {
      this.#awaited.delete(request.signature);
    }
  }

  /** The requests that were sent, and whose outcome nobody has been given yet. */
  get pending(): SignedRequest[] {
    return this.#pending.get();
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
    requests.forEach((it, nth) => outcomes[nth] instanceof Error || this.dismiss(it));
    return outcomes;
  }

  /** Sends one again. If it is confirmed, it stays unanswered until {@link dismiss} is called. */
  async resend(request: SignedRequest): Promise<Confirmed> {
    try {
      const confirmed = await this.#toQuay(request).catch((error) => {
        if (!(error instanceof RejectedError) || payeeOf(request.action) === null) throw error;
        return this.#checkRejection(request, error);
      });
      this.#rejections.settle(request.nonce);
      return confirmed;
    } catch (error) {
      if (error instanceof RejectedError || error instanceof MayHaveLandedError)
        this.#rejections.note(request);
      else if (error instanceof RefusedError) this.#rejections.settle(request.nonce);
      else throw error;
      this.dismiss(request);
      throw error;
    }
  }

  /** Nodes also reject a payment that has landed, if they lack its block, even at its first attempt. */
  async #checkRejection(request: SignedRequest, rejection: RejectedError): Promise<Confirmed> {
    const [{ quay }, { account, nonce, action }] = [this.bridge, request];
    await quay.refresh();
    if (!(await quay.isSpent(account, nonce))) throw rejection;
    const outcome = await quay.outcome(requestId(request));
    if (outcome instanceof RefusedError) throw outcome;
    if (outcome) return outcome;
    throw new MayHaveLandedError(
      this.#onceRead(() => this.#rejections.dismiss({ nonce, payee: payeeOf(action)! })),
      "the payment may have been made: its nonce is spent, and no node shows by which request",
    );
  }

  /** What forgets an outcome. It does nothing in an abandoned wallet, whose outcomes nobody reads. */
  #onceRead(forget: () => void): () => void {
    return () => void (this.#isAbandoned || forget());
  }

  /** Forgets a request, now that whoever asked for it knows its outcome. */
  dismiss(request: SignedRequest): void {
    if (!this.#isAbandoned) this.#pending.set(this.#pendingBut(request));
  }

  /**
   * Call this when nobody will read the results of the calls that are under way. Their requests stay
   * in storage however they end, so the next wallet for these keys finds them `unanswered`. Their
   * Keelchain payments stay in doubt, so it doesn't make those again unasked.
   */
  abandon(): void {
    this.#isAbandoned = true;
  }

  /** Other programs with this key may have spent the nonces ahead, so a "no" moves the count on. */
  async #toQuay(request: SignedRequest): Promise<Confirmed> {
    try {
      return await this.bridge.quay.submit(request);
    } catch (error) {
      if (error instanceof RejectedError) this.#nextNonce = Math.max(this.#nextNonce, firstNonce());
      throw error;
    }
  }

  #pendingBut({ signature }: SignedRequest): SignedRequest[] {
    return this.pending.filter((it) => it.signature !== signature);
  }

  /**
   * Pays nobody whose last payment may have been made unawares. It signs with the nonce of a rejected
   * request, if there is one, so that only one can land.
   */
  async #spend(action: Action): Promise<Confirmed> {
    const payee = payeeOf(action)!;
    // Other calls change things while this one waits, so each wait is followed by a new look.
    for (let unspent: number | undefined; ;) {
      if (this.unanswered.some((it) => payeeOf(it.action) === payee)) throw new UnansweredError();
      const earlier = this.#rejections.toReplace(action, this.pending);
      if (earlier?.isSpent)
        throw new MayHaveLandedError(this.#onceRead(() => this.#rejections.dismiss(earlier)));
      if (!earlier || earlier.nonce === unspent)
        return this.submit(this.sign(action, earlier?.nonce, this.#salt));
      const isSpent = await this.bridge.quay.isSpent(this.keys.accountKey, earlier.nonce);
      if (isSpent) this.#rejections.markSpent(earlier.nonce);
      else unspent = earlier.nonce;
    }
  }

  #opened(roster: number) {
    const { accountKey, refundKey } = this.keys;
    return this.bridge.quay.get(rows.openAddress(roster, accountKey, refundKey));
  }

  async #refunds<T>(make: (deposits: Deposits) => Promise<T[]>): Promise<T[]> {
    const { deposits, announcementError } = await this.#onKeelchain();
    const refunds = await make(deposits);
    if (refunds.length === 0 && announcementError) throw announcementError;
    return refunds;
  }

  async #payment(address: string, amount: number) {
    const output = { script: scriptOf(address), value: checkUnits(amount) };
    const { unspents, dropped } = await this.#unburied.look();
    if (dropped[0]) throw new DroppedError(dropped[0].txid);
    const [coins, payee] = [unspents.filter((it) => !it.spender), hex.encode(output.script)];
    const doubted = this.#inDoubt.get()[payee] ?? [];
    const find = (outpoint?: string) => coins.find((it) => `${it.txid}:${it.vout}` === outpoint);
    const missing = doubted.filter((outpoint) => !find(outpoint));
    const spenders = await this.bridge.keelchain.spenders(missing);
    const spent = missing.filter((_, at) => spenders[at]);
    if (spent.length > 0) {
      throw new MayHaveLandedError(
        this.#onceRead(() => this.#endDoubt(payee, spent)),
        "an earlier payment to that address may have landed after all, so nothing was signed",
      );
    }
    // A reorg has undone the rest. Spending a coin that they came from keeps them from coming back.
    for (const outpoint of missing) {
      if (await this.bridge.keelchain.isUnspent(outpoint)) throw new FerryError(COIN_UNCONFIRMED);
    }
    const likeliest = [...this.#unburied.givenUpCoins(payee, amount), ...doubted];
    const shared = likeliest.flatMap((it) => this.#unburied.lineOf(it)).find(find);
    // Keelchain may refuse for good the txid of one that was given up.
    for (let feeRate = await this.bridge.keelchain.feeRate(); ; feeRate += UNIT_FOR_EACH_VBYTE) {
      const draft = payment(this.keys, coins, output, feeRate, find(shared));
      if (!this.#unburied.isGivenUp(txidOf(draft))) return draft;
    }
  }

  /** A node may have taken a transaction though it said no, or said nothing. */
  async #send(transaction: Transaction): Promise<Hex> {
    const [coins, payee] = [coinsOf(transaction), hex.encode(transaction.getOutput(0).script!)];
    this.#doubt(payee, coins[0]!);
    const sent = await this.bridge.keelchain.send(transaction);
    this.#unburied.add(transaction);
    if (!this.#isAbandoned) this.#endDoubt(payee, coins);
    return sent;
  }

  #doubt(payee: Hex, coin: string): void {
    const all = this.#inDoubt.get();
    this.#inDoubt.set({ ...all, [payee]: [...new Set(all[payee]).add(coin)] });
  }

  #endDoubt(payee: Hex, coins: string[]): void {
    const all = this.#inDoubt.get();
    const left = all[payee]?.filter((coin) => !coins.includes(coin));
    this.#inDoubt.set({ ...all, [payee]: left?.length ? left : undefined });
  }

  async #coins(): Promise<Coin[]> {
    const { unspents } = await this.bridge.keelchain.scan([scriptOf(this.keys.address)]);
    return unspents.filter((coin) => coin.spender === null);
  }

  /** Anyone can flood the announcement script, so the rosters that this client knows don't depend on it. */
  async #onKeelchain(): Promise<{ deposits: Deposits; announcementError: unknown }> {
    const { announcementReader, keelchain, params, rosters } = this.bridge;
    let announcementError: unknown;
    const posted = await announcementReader
      .read()
      .catch((error) => ((announcementError = error), []));
    const outputs = [...rosters.announcements, ...posted.map((it) => it.announcement)].map(
      (announcement) => {
        const output =
          this.#outputs.get(announcement) ?? depositOutput(announcement, params, this.keys);
        this.#outputs.set(announcement, output);
        return output;
      },
    );
    return { deposits: new Deposits(keelchain, outputs, params.refund_blocks), announcementError };
  }
}

function withdrawalAction({ address, amount, feeMax }: Withdrawing): Action {
  const script = scriptHexOf(address);
  return { bridge: { withdraw: { script, amount, fee_max: feeMax } } };
}
