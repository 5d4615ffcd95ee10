import { hex } from "@scure/base";
import { checkUnits } from "./amounts.ts";
import type { Bridge, Paging } from "./bridge.ts";
import { demand, FerryError, RefusedError, RejectedError } from "./errors.ts";
import { Deposits, type Payment, type Refund } from "./keelchain/refunds.ts";
import { depositOutput, scriptOf } from "./keelchain/scripts.ts";
import { type Coin, payment } from "./keelchain/transactions.ts";
import { checkAccount, type Keys } from "./keys.ts";
import type { Confirmed } from "./quay/client.ts";
import { type Action, firstNonce, type SignedRequest, signRequest } from "./quay/requests.ts";
import * as rows from "./quay/rows.ts";
import { Kept } from "./storage.ts";
import type { Deposit, Hex, Page, ReclaimForm, Withdrawal } from "./types.ts";
import { type Update, updates } from "./updates.ts";

export interface Withdrawing {
  address: string;
  amount: number;
  /** The most to pay on top. The fee is Quay's price when the request lands, not this. */
  feeMax: number;
}

/** One user on one bridge. Keep it: each new one leaves a gap in the account's nonces. */
export class Wallet {
  readonly #pending: Kept<SignedRequest[]>;
  #nextNonce = firstNonce();

  constructor(
    private readonly bridge: Bridge,
    readonly keys: Keys,
  ) {
    this.#pending = new Kept(bridge.storage, `${bridge.network.id}/pending/${keys.account}`, []);
  }

  /** On Quay. */
  balance(): Promise<number> {
    return this.bridge.balance(this.keys.account);
  }

  /** What is mined at the user's own address, and not being spent. */
  async keelchainBalance(): Promise<number> {
    return (await this.#coins()).reduce((sum, coin) => sum + coin.value, 0);
  }

  /** An address that any wallet can pay, any number of times. Quay is looking out for it. */
  async depositAddress(): Promise<string> {
    const { quay, rosters } = this.bridge;
    const [{ roster, signpost }, { account, refundKey }] = [await rosters.newest(quay), this.keys];
    const opening = { bridge: { open_address: { roster, refund_key: refundKey } } };
    try {
      await quay.submit(this.sign(opening));
    } catch (error) {
      const isOpen = () => quay.get(rows.openAddress(roster, account, refundKey));
      if (!(error instanceof RejectedError && (await isOpen()))) throw error;
    }
    return depositOutput(signpost, this.bridge.params, this.keys).address;
  }

  /** Pays an address from the user's Keelchain coins, and returns the payment's outpoint. */
  async pay(address: string, amount: number): Promise<string> {
    const { keelchain } = this.bridge;
    const output = { script: scriptOf(address), value: checkUnits(amount) };
    const transaction = payment(this.keys, await this.#coins(), output, await keelchain.feeRate());
    return `${await keelchain.send(transaction)}:0`;
  }

  /** Pays the deposit address, unless the amount is one that would not be minted. */
  async deposit(amount: number): Promise<string> {
    await this.bridge.quoteDeposit(amount);
    return this.pay(await this.depositAddress(), amount);
  }

  async send(account: Hex, amount: number): Promise<Confirmed> {
    checkAccount(account);
    return this.submit(this.sign({ transfer: { to: account, amount } }));
  }

  /** Returns the id of each part. */
  async withdraw(withdrawing: Withdrawing): Promise<number[]> {
    const { number: first } = await this.submit(this.signWithdrawal(withdrawing));
    demand(first !== null, "an accepted withdrawal has no number");
    const partsAfter = (await this.bridge.quay.get(rows.withdrawal(first)))?.partsAfter ?? 0;
    return Array.from({ length: partsAfter + 1 }, (_, part) => first + part);
  }

  /** Takes the timeout path for a withdrawal that is `reclaimable`. */
  async reclaim(withdrawal: number, form: ReclaimForm = "on_quay"): Promise<Confirmed> {
    return this.submit(this.sign({ bridge: { reclaim: { withdrawal, form } } }));
  }

  deposits(paging?: Paging): Promise<Page<Deposit>> {
    return this.bridge.deposits(this.keys.account, paging);
  }

  withdrawals(paging?: Paging): Promise<Page<Withdrawal>> {
    return this.bridge.withdrawals(this.keys.account, paging);
  }

  /** The newest crossings as they are, and then as they change, until `signal` or a `break`. */
  updates(signal = new AbortController().signal, limit = 25): AsyncGenerator<Update> {
    return updates(this.bridge, { account: this.keys.account, limit }, signal);
  }

  /** Deposits that are not yet swept or refunded, on Keelchain's word alone. */
  async payments(): Promise<Payment[]> {
    return (await this.#depositsOnKeelchain()).list();
  }

  /** Takes back every deposit that has timed out. It makes no call to Quay. */
  async refund(): Promise<Refund[]> {
    return (await this.#depositsOnKeelchain()).refund(this.keys);
  }

  /** Two requests with one nonce can't both land. Each gets a new one unless it is given. */
  sign(action: Action, nonce = this.#nextNonce++): SignedRequest {
    const isFree = "bridge" in action && !("withdraw" in action.bridge);
    const { id, fee } = this.bridge.network;
    return signRequest(this.keys, id, { nonce, fee: isFree ? 0 : fee, action });
  }

  signWithdrawal({ address, amount, feeMax }: Withdrawing, nonce?: number): SignedRequest {
    const script = hex.encode(scriptOf(address));
    return this.sign({ bridge: { withdraw: { script, amount, fee_max: feeMax } } }, nonce);
  }

  /** Sends a request, which stays in storage for {@link resume} until it has an answer. */
  async submit(request: SignedRequest): Promise<Confirmed> {
    const others = () => this.#pending.get().filter((it) => it.signature !== request.signature);
    this.#pending.set([...others(), request]);
    try {
      const confirmed = await this.bridge.quay.submit(request);
      this.#pending.set(others());
      return confirmed;
    } catch (error) {
      const isAnswer = error instanceof RefusedError || error instanceof RejectedError;
      if (isAnswer) this.#pending.set(others());
      throw error;
    }
  }

  /** The requests that were sent and have no answer yet. */
  get pending(): SignedRequest[] {
    return this.#pending.get();
  }

  /** Sends those again, and returns what came of each. */
  resume(): Promise<(Confirmed | FerryError)[]> {
    return Promise.all(this.pending.map((request) => this.submit(request).catch((error) => error)));
  }

  async #coins(): Promise<Coin[]> {
    const { unspents } = await this.bridge.keelchain.scan([scriptOf(this.keys.address)]);
    return unspents.filter((coin) => coin.spender === null);
  }

  async #depositsOnKeelchain(): Promise<Deposits> {
    const { keelchain, params, rosters } = this.bridge;
    const posted = await this.bridge.board.read();
    const outputs = [...rosters.signposts, ...posted].map((it) =>
      depositOutput(it, params, this.keys),
    );
    return new Deposits(keelchain, outputs, params.refund_blocks);
  }
}
