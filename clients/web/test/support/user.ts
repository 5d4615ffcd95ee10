// Someone at the app, with a mouse or with a keyboard alone. They find things as a screen reader
// would, by role and name.

import assert from "node:assert/strict";
import type { Locator, Page } from "playwright-core";

/** Twice round the longest page. */
const TAB_PRESSES_MAX = 80;

export class User {
  constructor(
    readonly page: Page,
    private readonly hands: "mouse" | "keyboard" = "mouse",
  ) {}

  button(name: string, within: Page | Locator = this.page): Locator {
    return within.getByRole("button", { name, exact: true });
  }

  async press(target: string | Locator): Promise<void> {
    const control = typeof target === "string" ? this.button(target) : target;
    if (this.hands === "mouse") return control.click();
    await this.#tabTo(control.and(this.page.locator(":not([aria-disabled])")));
    await this.page.keyboard.press("Enter");
  }

  async type(label: string, text: string): Promise<void> {
    const field = this.page.getByRole("textbox", { name: label, exact: true });
    if (this.hands === "mouse") return field.fill(text);
    await this.#tabTo(field);
    await this.page.keyboard.press("ControlOrMeta+A");
    await this.page.keyboard.type(text);
  }

  async openTab(name: string): Promise<void> {
    if (this.hands === "mouse") return this.page.getByRole("tab", { name }).click();
    const chosen = this.page.getByRole("tab", { selected: true });
    await this.#tabTo(chosen);
    for (let presses = 0; (await chosen.innerText()) !== name; presses++) {
      assert(presses < 3, `the arrow keys don't reach ${name}`);
      await this.page.keyboard.press("ArrowRight");
    }
  }

  openSettings(): Promise<void> {
    return this.press(this.page.locator("summary", { hasText: "Settings" }));
  }

  goTo(name: "Wallet" | "Bridge" | "Explorer"): Promise<void> {
    return this.press(this.page.getByRole("link", { name, exact: true }));
  }

  sees(text: string | RegExp, within: Page | Locator = this.page): Promise<void> {
    const exact = typeof text === "string";
    return within.getByText(text, { exact }).filter({ visible: true }).first().waitFor();
  }

  region(name: string): Locator {
    return this.page.getByRole("region", { name, exact: true });
  }

  /** Such as "Deposit of 2 coins". */
  crossing(name: string): Locator {
    return this.page.getByRole("listitem", { name, exact: true });
  }

  /** A name that is shown with a button to copy it. */
  async read(label: string): Promise<string> {
    if (label === "Deposit address") await this.showDepositAddress();
    else if (/^(Quay account|Keelchain address)$/.test(label)) await this.openTab("Receive");
    return this.page.getByRole("group", { name: label }).locator("code").innerText();
  }

  async showDepositAddress(): Promise<void> {
    await this.moveFrom("Keelchain");
    const summary = this.page.locator("summary", { hasText: "Pay from another wallet" });
    if (await summary.evaluate((it) => !it.closest("details")!.open)) await this.press(summary);
  }

  async moveFrom(ledger: "Quay" | "Keelchain"): Promise<void> {
    await this.openTab("Move");
    const side = this.page.getByRole("group", { name: /^From / });
    if ((await side.getAttribute("aria-label")) !== `From ${ledger}`)
      await this.press("Swap direction");
  }

  async waitForNewAddress(old: string): Promise<void> {
    await this.page.getByText(old).waitFor({ state: "detached" });
  }

  /** Waits until a balance, in units, is as wanted. */
  async balance(ledger: "Quay" | "Keelchain", isWanted: (units: number) => boolean) {
    const shown = this.region(`On ${ledger}`).locator("data");
    for (;;) {
      const units = Number(await shown.getAttribute("value"));
      if (isWanted(units)) return units;
      await shown.and(this.page.locator(`:not([value="${units}"])`)).waitFor();
    }
  }

  /** Returns its words. */
  async createWallet(choices: { passphrase?: string; signer?: string } = {}): Promise<string> {
    await this.press(choices.signer ? "Use a hardware wallet" : "Create a wallet");
    const list = this.page.getByRole("list", {
      name: choices.signer ? "15 words" : "Twelve words",
    });
    await list.waitFor();
    const words = await list.getByRole("listitem").allInnerTexts();
    if (choices.passphrase) {
      await this.type("Passphrase", choices.passphrase);
      await this.type("Passphrase again", choices.passphrase);
    }
    if (choices.signer) await this.type("Its descriptor", choices.signer);
    await this.press("I have written them down");
    return words.join(" ");
  }

  async restore(words: string): Promise<void> {
    await this.press("Restore from twelve words");
    await this.type("Twelve words", words);
    await this.press("Restore");
  }

  async getTestCoins(): Promise<void> {
    const before = await this.balance("Keelchain", () => true);
    await this.press("Get 10 test coins");
    await this.balance("Keelchain", (units) => units > before);
  }

  async deposit(coins: string): Promise<void> {
    await this.moveFrom("Keelchain");
    await this.type("Amount", coins);
    await this.press("Review deposit");
    await this.confirmDeposit();
  }

  async confirmDeposit(): Promise<void> {
    await this.press("Confirm deposit");
    await this.sees(/^Your deposit of .* was sent/);
  }

  async reviewPayment(coins: string, account: string): Promise<void> {
    await this.openTab("Send");
    await this.type("To", account);
    await this.type("Amount to send", coins);
    await this.press("Review payment");
  }

  async send(coins: string, account: string): Promise<void> {
    await this.reviewPayment(coins, account);
    await this.press("Confirm payment");
    await this.sees(/^Sent .* certificate was checked/);
  }

  /** Stops where the fee is shown. */
  async reviewWithdrawal(coins: string): Promise<void> {
    await this.moveFrom("Quay");
    await this.type("Amount", coins);
    await this.press("Review withdrawal");
    await this.sees("Expected wait");
  }

  async #tabTo(target: Locator): Promise<void> {
    await target.waitFor();
    for (let presses = 0; !(await target.evaluate((it) => it.matches(":focus"))); presses++) {
      assert(presses < TAB_PRESSES_MAX, `Tab never reaches ${target}`);
      await this.page.keyboard.press("Tab");
    }
    const outline = await target.evaluate((it) => getComputedStyle(it).outlineStyle);
    assert.notEqual(outline, "none", `${target} doesn't show that it has the focus`);
  }
}
