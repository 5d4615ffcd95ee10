// A wallet to be timed, on a devnet that mines only when it is told to.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { accountOf, Bridge, formatCoins, Keys, newMnemonic, scriptOf } from "@ferrybridge/client";
import type { Wallet } from "@ferrybridge/client";
import type { Devnet } from "../support/devnet.ts";

export const PASSPHRASE = "seven herons on a quay";

const COIN_UNITS = 100_000_000;
const DEPOSIT_UNITS = 10 * COIN_UNITS;
/** Too little to be swept. */
const STRAY_UNITS = 40_000;
const OUTPUTS_A_GIFT = 1_000;
/** The most that a wallet's file holds. */
const IDS_IN_THE_FILE = 1_000;
const POLL_MS = 500;

export interface Size {
  name: string;
  /** On Keelchain. */
  coins: number;
  /** Past transfers on Quay. */
  payments: number;
}

export class Subject {
  readonly words = newMnemonic();
  readonly keys = Keys.fromMnemonic(this.words);
  readonly bridge: Bridge;
  /** The account that got all of its payments. */
  readonly shop: string;
  readonly shopAddress: string;
  readonly #wallet: Wallet;
  #rowsWritten = 0;

  constructor(
    readonly devnet: Devnet,
    readonly size: Size,
  ) {
    this.bridge = new Bridge(JSON.parse(readFileSync(devnet.networkFile, "utf8")));
    const { accountKey, address } = Keys.fromMnemonic(newMnemonic());
    [this.shop, this.shopAddress] = [accountOf(accountKey, this.bridge.network), address];
    this.#wallet = this.bridge.wallet(this.keys);
  }

  get account(): string {
    return this.#wallet.account;
  }

  /** Gives it its balance and its past, in the wallet file `subject`. */
  async grow(units = DEPOSIT_UNITS): Promise<void> {
    await this.devnet.control("setpace", "on_demand", 0);
    await this.devnet.wallet("subject", ["restore"], this.words);
    await this.#give(await this.#wallet.depositAddress(), units);
    while ((await this.#wallet.balance()) === 0) await this.mine(1);
    if (this.size.payments > 0) {
      await this.devnet.wallet("subject", ["pay-batch", this.sheet(this.size.payments)]);
      const send = (id: string) =>
        this.devnet.wallet("subject", ["send", "0.01", this.shop, "--id", id]);
      await send("first");
      this.#inventIds(this.size.payments - IDS_IN_THE_FILE);
      await send("second");
      this.#inventIds(IDS_IN_THE_FILE);
    }
    await this.refill();
  }

  file(name: string): string {
    return join(this.devnet.folder, name);
  }

  /** A CSV file of payments to the shop, each with a new id. */
  sheet(rows: number): string {
    const lines = Array.from({ length: rows }, () => {
      const number = ++this.#rowsWritten;
      return `row-${number},${this.shop},${formatCoins(1_000)}`;
    });
    writeFileSync(this.file("rows.csv"), ["id,address,coins", ...lines].join("\n"));
    return this.file("rows.csv");
  }

  /** Mines what waits, and brings its coins on Keelchain back to their number. */
  async refill(): Promise<void> {
    await this.mine(1);
    const { address } = this.keys;
    const { unspents } = await this.bridge.keelchain.scan([scriptOf(address)]);
    for (let lacking = this.size.coins - unspents.length; lacking > 0; lacking -= OUTPUTS_A_GIFT)
      await this.#give(address, COIN_UNITS, Math.min(lacking, OUTPUTS_A_GIFT));
  }

  /** Returns once Quay has seen the blocks, and the indexer has caught up with Quay. */
  async mine(blocks: number): Promise<void> {
    await this.devnet.control("mine", blocks);
    const { keelchain, quay, history } = this.bridge;
    const tip = await keelchain.height();
    do await sleep(POLL_MS);
    while ((await this.bridge.quoteDeposit(COIN_UNITS)).keelchain_height < tip);
    const { height } = await quay.refresh();
    while ((await history.items({ limit: 1 })).height < height) await sleep(POLL_MS);
  }

  async leaveRefundableDeposit(): Promise<void> {
    await this.#finishCrossings();
    await this.#give(await this.#wallet.depositAddress(), STRAY_UNITS);
    await this.mine(this.bridge.params.refund_blocks);
  }

  async stopOperators(): Promise<void> {
    const body = JSON.stringify({ act: "outage", of: "operators" });
    const headers = { "content-type": "application/json" };
    assert((await fetch(`${this.devnet.webUrl}/devnet`, { method: "POST", headers, body })).ok);
  }

  /** With the operators stopped, leaves a batched withdrawal and a queued one. Returns their ids. */
  async leaveWithdrawals(): Promise<{ batched: number; queued: number }> {
    await this.#finishCrossings();
    const order = { address: this.keys.address, amount: COIN_UNITS / 10, feeMax: COIN_UNITS / 100 };
    const [batched] = await this.#wallet.withdraw(order);
    const [queued] = await this.#wallet.withdraw(order);
    return { batched: batched!, queued: queued! };
  }

  letWithdrawalsTimeOut(): Promise<void> {
    const { reclaim_blocks, burial_blocks } = this.bridge.params;
    return this.mine(reclaim_blocks + 2 * burial_blocks);
  }

  /**
   * Adds ids to its file, as that many commands would in hours. The next command with an `--id` moves
   * them to the database, which in life one command in 1,000 does.
   */
  #inventIds(count: number): void {
    const file = JSON.parse(readFileSync(this.file("subject.json"), "utf8"));
    const { named } = file.networks[this.bridge.network.id];
    const [first] = Object.values(named);
    while (count-- > 0) named[randomBytes(32).toString("hex")] = first;
    writeFileSync(this.file("subject.json"), JSON.stringify(file));
  }

  /** Mines slowly enough that none of them times out. */
  async #finishCrossings(): Promise<void> {
    for (let isOpen = true; isOpen;) {
      await this.mine(1);
      const pages = await Promise.all([this.#wallet.deposits(), this.#wallet.withdrawals()]);
      const states = pages.flatMap(({ items }) => items.map((it) => it.state));
      isOpen = states.some((it) => !["minted", "refunded", "paid", "reclaimed"].includes(it));
      assert(!states.includes("refundable") && !states.includes("reclaimable"));
    }
  }

  async #give(address: string, units: number, outputs = 1): Promise<void> {
    await this.devnet.control("faucet", Array(outputs).fill({ address, units }), true);
  }
}
