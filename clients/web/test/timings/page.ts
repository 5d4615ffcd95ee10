// Every action of the web wallet. CPU time is that of the page's process.

import type { Page } from "playwright-core";
import { estimate } from "../support/browser.ts";
import type { User } from "../support/user.ts";
import { type Gauges, stopwatch, type Time } from "./stopwatch.ts";
import { PASSPHRASE, type Subject } from "./subject.ts";

/** Browsers report only the tasks that take over 50 ms. */
const WATCH_TASKS = `
  window.taskMs = [];
  new PerformanceObserver((tasks) => taskMs.push(...tasks.getEntries().map((it) => it.duration)))
    .observe({ type: "longtask" });
`;

async function gaugesOf(page: Page): Promise<Gauges> {
  await page.addInitScript(WATCH_TASKS);
  await page.reload();
  const session = await page.context().newCDPSession(page);
  await session.send("Performance.enable");
  return {
    async cpuMs() {
      const { metrics } = await session.send("Performance.getMetrics");
      return 1000 * metrics.find((it) => it.name === "ProcessTime")!.value;
    },
    blockedMs: () => page.evaluate("Math.max(0, ...taskMs.splice(0))"),
  };
}

export class WebWallet {
  private constructor(
    private readonly subject: Subject,
    private readonly user: User,
    private readonly time: Time,
  ) {}

  static async open(subject: Subject, user: User): Promise<WebWallet> {
    const time = stopwatch("browser", subject.size.name, await gaugesOf(user.page));
    return new WebWallet(subject, user, time);
  }

  async everyday(): Promise<void> {
    await this.#keys();
    await this.#onQuay();
    await this.#onKeelchain();
  }

  async withoutOperators(): Promise<void> {
    await this.subject.leaveWithdrawals();
    await this.#press("cancel a withdrawal", "Cancel it");
    await this.subject.letWithdrawalsTimeOut();
    await this.#press("reclaim", "Reclaim on Quay");
  }

  async #keys(): Promise<void> {
    const { user, time } = this;
    const balances = async () => {
      for (const ledger of ["Quay", "Keelchain"] as const) await user.balance(ledger, Boolean);
    };
    await time("restore", () => user.restore(this.subject.words).then(balances));
    await time("reload", () => user.page.reload().then(balances));
    await user.openSettings();
    await time("save descriptors", () =>
      Promise.all([user.page.waitForEvent("download"), user.press("Save descriptors.json")]),
    );
    await user.type("New passphrase", PASSPHRASE);
    await user.type("New passphrase again", PASSPHRASE);
    await this.#press("encrypt", "Encrypt this wallet");
    await this.#press("lock", "Lock");
    await user.type("Passphrase", PASSPHRASE);
    await time("unlock", () => user.press("Unlock").then(balances));
  }

  async #onQuay(): Promise<void> {
    const { user, time } = this;
    await time("receive", () => user.read("Quay account"));
    await time("review a transfer", async () => {
      await user.reviewPayment("0.1", this.subject.shop);
      await user.button("Confirm payment").waitFor();
    });
    await this.#press("send", "Confirm payment", /^Sent .* certificate was checked/);
    await time("review a withdrawal", () => user.reviewWithdrawal("0.1"));
    await this.#press("withdraw", "Confirm withdrawal", /^Your .* was accepted/);
  }

  async #onKeelchain(): Promise<void> {
    const { user, time, subject } = this;
    await time("deposit, its address", () => user.read("Deposit address"));
    await user.type("Amount", "0.1");
    await this.#press("review a deposit", "Review deposit");
    await this.#press("deposit", "Confirm deposit", /^Your deposit of .* was sent/);
    await estimate(user.page, { feerate: 0.0008 });
    await this.#press("speed it up", "Speed it up");
    await user.page.unrouteAll({ behavior: "ignoreErrors" });
    await subject.leaveRefundableDeposit();
    await this.#press("refund", "Refund to my Keelchain address");
    await subject.refill();
    await user.reviewPayment("0.1", subject.shopAddress);
    await this.#press("pay", "Confirm payment", /^Sent 0.1 coins to/);
    await subject.refill();
    await user.type("To", subject.keys.address);
    await time("Max", async () => {
      await user.press("Max");
      const amount = user.page.getByRole("textbox", { name: "Amount to send" });
      while (!(await amount.inputValue())) await user.page.waitForTimeout(20);
    });
    await this.#press("review paying all", "Review payment");
    await this.#press("pay all", "Confirm payment", /^Sent .* coins? to/);
    await subject.refill();
  }

  /** Times a button from when it is there until it has gone, and any `outcome` is shown. */
  async #press(action: string, name: string, outcome?: RegExp): Promise<void> {
    const button = this.user.button(name);
    await button.waitFor();
    await this.time(action, async () => {
      await button.click();
      await button.waitFor({ state: "hidden" });
      if (outcome) await this.user.sees(outcome);
    });
  }
}
