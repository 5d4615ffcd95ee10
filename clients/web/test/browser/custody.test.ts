// Keys under a passphrase, and keys that the page never has.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decryptWords, Keys, newMnemonic, scriptHexOf, parseCoins } from "@ferrybridge/client";
import { checkAccessible, PHONE } from "../support/browser.ts";
import { signPsbt } from "../support/signer.ts";
import { User } from "../support/user.ts";
import { BLOCK_MS, inWorld } from "../support/world.ts";

const [PASSPHRASE, NEW_PASSPHRASE] = ["seven herons on a quay", "eight herons on a ferry"];

test("on a phone, an encrypted wallet is locked and opened, and moves all it has both ways", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl, "mouse", PHONE);
    const { page } = user;
    const stored = () => page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
    const unlock = async (passphrase: string) => {
      await user.type("Passphrase", passphrase);
      await user.press("Unlock");
    };
    const words = await user.createWallet({ passphrase: PASSPHRASE });
    await user.getTestCoins();
    const account = await user.read("Quay account");
    await user.press("Lock");
    await user.sees("Your wallet is locked");
    await user.goTo("Bridge");
    await user.goTo("Wallet");
    await unlock(NEW_PASSPHRASE);
    await user.sees(/^The passphrase is wrong/);
    await checkAccessible(page);
    await unlock(PASSPHRASE);
    await user.openSettings();
    await user.type("New passphrase", NEW_PASSPHRASE);
    await user.type("New passphrase again", NEW_PASSPHRASE);
    await user.press("Change the passphrase");
    await user.sees(/^The wallet is encrypted with the new/);
    assert(!(await stored()).includes(words.split(" ").slice(0, 2).join(" ")));
    const saved = await page.evaluate(() => localStorage.getItem("ferrybridge/words"));
    assert.equal(await decryptWords(saved!, NEW_PASSPHRASE), words);
    await page.reload();
    await unlock(NEW_PASSPHRASE);
    assert.equal(await user.read("Quay account"), account);

    await devnet.control("setpace", "on_demand", 0);
    await moveAll(user, "Keelchain", "deposit");
    const estimate = user.region("Under way").getByText("About 7 seconds left");
    await estimate.waitFor();
    const { y, height } = (await estimate.boundingBox())!;
    assert(y >= 0 && y + height <= PHONE.viewport.height, "the estimate is off the screen");
    await page.waitForFunction(() => document.title.startsWith("About 7 seconds left"));
    await checkAccessible(page);

    // A headless browser has no hidden tabs, and shows no notifications.
    await page.evaluate(`
      Object.defineProperty(document, "hidden", { value: true, configurable: true });
      window.shown = [];
      window.Notification = class { static permission = "granted"; constructor(it) { shown.push(it) } };
    `);
    await devnet.control("setpace", "fixed", BLOCK_MS);
    await page.waitForFunction(() =>
      /^Deposit of 9\.9999\d+ coins has arrived/.test(document.title),
    );
    assert.match(
      (await page.evaluate<string[]>("shown")).join(),
      /^Deposit of \S+ coins has arrived$/,
    );
    await page.evaluate("delete document.hidden");
    await user.balance("Keelchain", (units) => units === 0);

    const minted = await user.balance("Quay", (units) => units > 0);
    const withdrawn = await moveAll(user, "Quay", "withdrawal");
    assert(withdrawn > 0.99 * minted);
    // Rounding the fee may leave a unit.
    await user.balance("Quay", (units) => units <= 1);
    await user.balance("Keelchain", (units) => units === withdrawn);
  }));

/** Returns what the card said would arrive. */
async function moveAll(user: User, from: "Quay" | "Keelchain", noun: string): Promise<number> {
  await user.moveFrom(from);
  await user.press("Max");
  const figure = user.page.locator(".figure:not(.unknown) data");
  const promised = Number(await figure.getAttribute("value"));
  await user.press(`Review ${noun}`);
  await user.press(`Confirm ${noun}`);
  await user.sees(/^Your .* was (sent|accepted)/);
  return promised;
}

test("an outside wallet signs a deposit and its refund, with a key that the page never has", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const outsideWords = newMnemonic();
    const outside = Keys.fromMnemonic(outsideWords);
    const user = await arrive(devnet.webUrl);
    const words = await user.createWallet({ signer: outside.descriptor });
    const fresh = outside.keychain.entryAt({ chain: 0, index: 1 });
    assert.equal(scriptHexOf(await user.read("Keelchain address")), fresh.script);
    const forgetful = await arrive(devnet.webUrl);
    await forgetful.restore(words);
    await forgetful.sees(/made for a hardware wallet, so give its descriptor too/);
    await forgetful.page.close();
    await user.getTestCoins();

    await user.moveFrom("Keelchain");
    await user.type("Amount", "2");
    await user.press("Review deposit");
    await user.sees("Have your other wallet sign the trial refund first.");
    await user.openSettings();
    await user.press("Save descriptors.json");
    await user.sees(/trial refund first/, user.page.locator(".settings"));
    assert.equal(await user.page.getByText("Pay from another wallet").count(), 0);
    await checkAccessible(user.page);
    await user.type("Signed PSBT", signPsbt(await user.read("Unsigned PSBT"), outsideWords));
    await user.press("Check it");
    await user.sees("Pay from another wallet");

    // The command line finds the same addresses from the words and the descriptor.
    await devnet.wallet("twin", ["restore", "--signer", outside.descriptor], words);
    const trial = await devnet.wallet("twin", ["refund", "--trial"]);
    await devnet.wallet("twin", ["broadcast", signPsbt(trial.psbt, outsideWords)]);
    const [download] = await Promise.all([
      user.page.waitForEvent("download"),
      user.press("Save descriptors.json"),
    ]);
    const exported = JSON.parse(readFileSync(await download.path(), "utf8"));
    assert.deepEqual(exported, await devnet.wallet("twin", ["descriptors"]));

    await user.press("Stop the operators");
    await user.sees(/^Every operator is down/);
    await user.moveFrom("Keelchain");
    await user.type("Amount", "2");
    await user.press("Review deposit");
    await user.press("Confirm deposit");
    const unsigned = await user.read("Unsigned PSBT");
    await user.type("Signed PSBT", unsigned);
    await user.press("Send it");
    await user.sees(/^That is not a PSBT in which every input is signed/);
    await checkAccessible(user.page);
    const payment = signPsbt(unsigned, outsideWords);
    const file = { name: "signed.psbt", mimeType: "", buffer: Buffer.from(payment, "base64") };
    await user.page.getByLabel("Signed PSBT file").setInputFiles(file);
    await user.page.waitForFunction(
      (it) => document.querySelector("textarea")?.value === it,
      payment,
    );
    await user.press("Send it");

    const deposit = user.crossing("Deposit of 2 coins");
    await user.sees("Taking longer than usual", deposit);
    await devnet.control("mine", 44);
    await user.press("Refund to my Keelchain address");
    const refund = await user.read("Unsigned PSBT");
    await user.type("Signed PSBT", payment);
    await user.press("Send it");
    await user.sees("That PSBT is of another transaction.");
    await user.type("Signed PSBT", signPsbt(refund, outsideWords));
    await user.press("Send it");
    await user.sees("Refunded", deposit);
    await user.balance("Keelchain", (units) => units > parseCoins("9.999"));
  }));

test("locking the wallet in one tab locks it in all, whichever page they show", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    await user.createWallet({ passphrase: PASSPHRASE });
    await user.sees("Your coins");
    const unlocked = async () => {
      const tab = new User(await user.page.context().newPage());
      await tab.page.goto(devnet.webUrl);
      await tab.type("Passphrase", PASSPHRASE);
      await tab.press("Unlock");
      await tab.sees("Your coins");
      return tab;
    };
    const [atWallet, elsewhere] = [await unlocked(), await unlocked()];
    await elsewhere.goTo("Bridge");
    await user.press("Lock");
    await atWallet.sees("Your wallet is locked");
    await elsewhere.goTo("Wallet");
    await elsewhere.sees("Your wallet is locked");
  }));
