// Every action of the TypeScript client's wallet, in this process.

import { monitorEventLoopDelay } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { Bridge, decryptWords, encryptWords, Keys, type Wallet } from "@ferrybridge/client";
import { signPsbt } from "../support/signer.ts";
import { stopwatch, type Time } from "./stopwatch.ts";
import { PASSPHRASE, type Subject } from "./subject.ts";

const UNITS = 10_000_000;
const SAMPLE_MS = 10;

export class Client {
  readonly #time: Time;
  readonly #bridge: Bridge;
  readonly #wallet: Wallet;

  constructor(private readonly subject: Subject) {
    const delays = monitorEventLoopDelay({ resolution: SAMPLE_MS });
    delays.enable();
    const cpuMs = () => (process.cpuUsage().user + process.cpuUsage().system) / 1000;
    const blockedMs = async () => {
      // A delay is recorded at the first sample after it, and only if one came before it.
      await sleep(2 * SAMPLE_MS);
      const longestMs = delays.max / 1e6;
      delays.reset();
      await sleep(2 * SAMPLE_MS);
      return longestMs;
    };
    this.#time = stopwatch("client", subject.size.name, { cpuMs, blockedMs });
    this.#bridge = new Bridge(subject.bridge.published);
    this.#wallet = this.#bridge.wallet(subject.keys);
  }

  async everyday(): Promise<void> {
    await this.#reads();
    await this.#onQuay();
    await this.#onKeelchain();
    await this.#withAllCoins();
  }

  async withoutOperators(): Promise<void> {
    const { batched, queued } = await this.subject.leaveWithdrawals();
    await this.#time("cancel", () => this.#wallet.cancel(queued));
    await this.subject.letWithdrawalsTimeOut();
    await this.#time("reclaim", () => this.#wallet.reclaim(batched));
  }

  async #reads(): Promise<void> {
    const [time, wallet, { history }] = [this.#time, this.#wallet, this.#bridge];
    const { words, shop } = this.subject;
    await time("fromMnemonic", () => Keys.fromMnemonic(words));
    const sealed = await time("encryptWords", () => encryptWords(words, PASSPHRASE));
    await time("decryptWords", () => decryptWords(sealed, PASSPHRASE));
    for (const read of [
      ...(["balance", "keelchainHoldings", "depositAddress", "descriptors"] as const),
      ...(["deposits", "withdrawals", "payments", "resume"] as const),
    ])
      await time<unknown>(read, () => wallet[read]());
    await time("news, to its coins", async () => {
      for await (const { kind } of wallet.news()) if (kind === "coins") break;
    });
    await time("history.transfers", () => history.transfers(wallet.account));
    await time("history.payments, 1,000", async () => {
      let left = 1_000;
      for await (const _ of history.payments(shop)) if (--left === 0) break;
    });
  }

  async #onQuay(): Promise<void> {
    const [time, wallet, { address }] = [this.#time, this.#wallet, this.subject.keys];
    await time("send", () => wallet.send(this.subject.shop, UNITS));
    await time("withdrawalMax", () => wallet.withdrawalMax(address));
    await time("withdraw", () => wallet.withdraw({ address, amount: UNITS, feeMax: UNITS / 10 }));
  }

  async #onKeelchain(): Promise<void> {
    const [time, wallet, { subject }] = [this.#time, this.#wallet, this];
    const deposit = await time("deposit", () => wallet.deposit(UNITS));
    await time("speedUp", () => wallet.speedUp(deposit.split(":")[0]!));
    await subject.refill();
    const payment = await time("pay", () => wallet.pay(subject.shopAddress, UNITS));
    await subject.mine(1);
    await subject.devnet.control("reorg", { depth: 1, drop: [payment.split(":")[0]] });
    const [dropped] = await time("dropped", () => wallet.dropped());
    await time("giveUp", () => wallet.giveUp(dropped!));
    await subject.leaveRefundableDeposit();
    await time("refund", () => wallet.refund());
    await subject.refill();
  }

  async #withAllCoins(): Promise<void> {
    const [time, wallet, { subject }] = [this.#time, this.#wallet, this];
    const own = subject.keys.address;
    const all = await time("paymentMax", () => wallet.paymentMax(own));
    await time("paymentFee, of all", () => wallet.paymentFee(own, all));
    await time("pay all", () => wallet.pay(own, all));
    await subject.refill();
    const next = await time("paymentMax, after that", () => wallet.paymentMax(own));
    const { psbt, txid } = await time("pay all, as a PSBT", () => wallet.paymentPsbt(own, next));
    const signed = signPsbt(psbt, subject.words);
    await time("broadcast that", () => wallet.broadcast(txid, signed));
    await subject.refill();
  }
}
