// Asking for an amount and paying a link, on a phone, with the command line on the other side.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { parseCoins } from "@ferrybridge/client";
import { checkAccessible, PHONE } from "../support/browser.ts";
import { scanQrCode } from "../support/scanner.ts";
import { inWorld } from "../support/world.ts";

const MARKUP = `<img src=x onerror="document.title='taken'">${"W".repeat(120)}`;

test("a phone makes, pays and proves invoices, and a shop's words stay text", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const rich = (...command: string[]) => devnet.wallet("devnet/alice", command);
    const funding = rich("deposit", "2");
    const user = await arrive(devnet.webUrl, "mouse", PHONE);
    await user.createWallet();
    await user.openTab("Receive");
    await user.type("Amount to ask for", "0");
    await user.press("Make an invoice");
    await user.sees(/^The least is/);
    await user.type("Amount to ask for", "0.5");
    await user.type("What it is for", MARKUP);
    await user.press("Make an invoice");
    const own = user.crossing("Invoice for 0.5 coins");
    await user.sees("Unpaid", own);
    const link = await user.read("Invoice link");
    assert.equal(await scanQrCode(user.page, own), link);
    await checkAccessible(user.page);
    await funding;
    await rich("pay", link);
    await user.sees("Paid", own);
    const [saved] = await Promise.all([
      user.page.waitForEvent("download"),
      user.press(user.button("Save the proof", own)),
    ]);
    assert.equal((await rich("invoice", "check", await saved.path(), link)).state, "paid");

    await user.type("Amount to ask for", "0.3");
    await user.press("Make an invoice");
    const unwanted = user.crossing("Invoice for 0.3 coins");
    await user.press(user.button("Close it unpaid", unwanted));
    await user.sees("Closed unpaid", unwanted);

    await devnet.wallet("shop", ["new"]);
    const ask = (coins: string) => devnet.wallet("shop", ["request", coins, "--label", MARKUP]);
    const small = await ask("0.2");
    await user.page.goto(`${devnet.webUrl}/#pay=${encodeURIComponent(small.link)}`);
    await user.sees("Pay from");
    await user.type("Amount to send", "0.1");
    await user.press("Review payment");
    await user.sees("That invoice is for exactly 0.2.");
    await user.type("Amount to send", "0.2");
    await user.press("Review payment");
    await user.sees("Your Quay balance");
    await user.sees(MARKUP);
    await checkAccessible(user.page);
    await user.press("Confirm payment");
    await user.sees(/^Sent 0.2 coins/);
    await user.reviewPayment("0.2", small.link);
    await user.sees(/^You have paid that invoice already/);
    await user.reviewPayment("0.2", small.link.slice(0, -1));
    await user.sees(/^That invoice is mistyped/);
    assert.equal((await devnet.wallet("shop", ["balance"])).quay, parseCoins("0.2"));

    await user.getTestCoins();
    const large = await ask("3");
    await user.reviewPayment("3", large.link);
    await user.sees("Your Keelchain balance");
    await user.press("Confirm payment");
    await user.sees(/^Sent 3 coins/);
    await user.reviewPayment("3", large.link);
    await user.sees(/^This wallet has paid that invoice on Keelchain/);
    assert.equal(await user.page.title(), "Wallet · Ferrybridge");

    await user.openTab("Receive");
    await user.type("Amount to ask for", "0.7");
    await user.press("Make an invoice");
    const slow = user.crossing("Invoice for 0.7 coins");
    const slowLink = await slow
      .getByRole("group", { name: "Invoice link" })
      .locator("code")
      .innerText();
    await rich("pay", slowLink, "--on", "keelchain");
    await user.sees("Paid on Keelchain", slow);

    const stranger = await arrive(`${devnet.webUrl}/#explorer`, "mouse", PHONE);
    await stranger.type("Search", small.link);
    await stranger.press("Search");
    await stranger.sees("Paid", stranger.region("On Quay"));
    const proof = join(devnet.folder, "proof.json");
    await rich("invoice", "prove", small.link, proof);
    const open = (file: string) => stranger.page.getByLabel("A proof's file").setInputFiles(file);
    await open(proof);
    await stranger.sees("Paid", stranger.region("Check an invoice's proof"));
    await checkAccessible(stranger.page);
    const forged = join(devnet.folder, "forged.json");
    writeFileSync(forged, readFileSync(proof, "utf8").replace(small.invoice, large.invoice));
    await open(forged);
    await stranger.sees(/^That proof shows nothing/);
    assert.equal(await stranger.region("Check an invoice's proof").getByText("Paid").count(), 0);
  }));

test("a paid address gives way to a new one, and another browser finds each account", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl, "mouse", PHONE);
    const words = await user.createWallet();
    const firstAccount = await user.read("Quay account");
    await user.openSettings();
    await user.page.getByLabel("Open account").selectOption("Account 7");
    await user.sees("Account 7 is open.");
    assert.notEqual(await user.read("Quay account"), firstAccount);
    const paid = await user.read("Keelchain address");
    await devnet.wallet("devnet/alice", ["pay", "1.5", paid]);
    await user.waitForNewAddress(paid);
    await user.balance("Keelchain", (units) => units === parseCoins("1.5"));
    const unpaid = await user.read("Keelchain address");
    await user.page.reload();
    assert.equal(await user.read("Keelchain address"), unpaid);
    await user.press("Show a new address");
    await user.waitForNewAddress(unpaid);

    const elsewhere = await arrive(devnet.webUrl, "mouse", PHONE);
    await elsewhere.restore(words);
    await elsewhere.openSettings();
    await elsewhere.press("Find my accounts");
    await elsewhere.sees("0 coins on Quay, 1.5 coins on Keelchain");
    await elsewhere.sees("These words have no other account in use.");
    await checkAccessible(elsewhere.page);
    await devnet.wallet("twin", ["restore"], words);
    const { accounts } = await devnet.wallet("twin", ["account", "list"]);
    assert.equal(accounts[1].account, await user.read("Quay account"));
  }));
