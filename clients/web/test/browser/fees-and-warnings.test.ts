// What the wallet says, where it once said something false.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Bridge, parseCoins, scriptOf } from "@ferrybridge/client";
import { checkAccessible, estimate } from "../support/browser.ts";
import { User } from "../support/user.ts";
import { BLOCK_MS, inWorld } from "../support/world.ts";

const NARROW = { viewport: { width: 320, height: 640 } };

test("a deposit pays the fee that was shown, and gives no wait that nobody knows", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl, "mouse", NARROW);
    const { page } = user;
    await user.createWallet();
    await user.getTestCoins();
    await devnet.control("setpace", "on_demand", 0);
    await user.press("Stop the operators");
    await user.sees(/^Every operator is down/);

    await user.type("Amount", "2");
    await user.press("Review deposit");
    await user.sees("about 0.0000154 coins");
    await estimate(page, { feerate: 0.0052 });
    await user.press("Confirm deposit");
    await user.sees(/^Keelchain's fee has risen/);
    await user.sees("about 0.0008008 coins");
    await estimate(page, { errors: ["Insufficient data or no feerate found"], blocks: 0 });
    await user.press("Confirm deposit");
    await user.sees("and 7.9999846 on the way");

    await user.type("Amount", "1");
    await user.press("Review deposit");
    await user.sees(/Wait for the next block, which brings 7\.9999846\.$/);

    const deposit = user.crossing("Deposit of 2 coins");
    await estimate(page, { feerate: 0.0008 });
    await user.sees("Fee too low", deposit);
    assert.doesNotMatch(await page.innerText("main"), /seconds left/);
    await user.sees("The network's fee is then 0.0001232 coins in all.", deposit);
    await checkAccessible(page);
    await user.press("Speed it up");
    await user.sees("and 7.9998768 on the way");
    await user.sees("Waiting for a block", deposit);
    await page.unrouteAll({ behavior: "ignoreErrors" });

    await user.press("Stop Quay too");
    await user.sees(/^Quay and every operator are down/);
    await devnet.control("mine", 5);
    await user.sees(/^The bridge has stopped, so nobody/, deposit);
  }));

test("payments are listed, and one that can't work is refused before its review", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl, "mouse", NARROW);
    const { page } = user;
    await user.createWallet();
    const [account, bob] = [await user.read("Quay account"), await devnet.wallet("bob", ["new"])];
    await devnet.wallet("devnet/alice", ["deposit", "1"]);
    await devnet.wallet("devnet/alice", ["send", "0.25", account, "--memo", "<b>order 7</b>"]);
    const payment = user.crossing("Received payment of 0.25 coins");
    await user.press(payment.locator("summary"));
    await user.sees("<b>order 7</b>", payment);
    await user.sees((await devnet.wallet("devnet/alice", ["balance"])).account, payment);
    await checkAccessible(page);

    await user.getTestCoins();
    await user.reviewPayment("0.000001", bob.keelchain_address);
    await user.sees("The least that this address can be paid is 0.0000033 coins.");
    await user.reviewPayment("0.2", bob.keelchain_address);
    await user.press("Back");

    const own = await user.read("Deposit address");
    await user.moveFrom("Quay");
    await user.type("Amount", "0.0002");
    await user.type("To Keelchain address", own);
    await user.press("Review withdrawal");
    await user.sees(/too small to cross/);
    await user.type(
      "To Keelchain address",
      "bcrt1plllllllllllllllllllllllllllllllllllllllllllllllllllse0lp4e",
    );
    await user.press("Review withdrawal");
    await user.sees(/would be unspendable/);
    await user.type("To Keelchain address", "");
    await user.press("Review withdrawal");
    await user.press("Confirm withdrawal");
    await user.sees("Paid, confirming", user.crossing("Withdrawal of 0.0002 coins"));
    assert.doesNotMatch(await page.innerText("main"), /is on its way/);

    await user.openTab("Send");
    await user.type("To", bob.account);
    await user.type("Memo", "m".repeat(200));
    await user.press("Max");
    await page.waitForFunction(() =>
      [...document.querySelectorAll("input")].some((it) => it.value.startsWith("0.24")),
    );
    await user.press("Review payment");
    await user.sees("m".repeat(200));
    await checkAccessible(page);
    await user.press("Confirm payment");
    await user.balance("Quay", (units) => units === 0);

    // An emptied account can make a standard deposit after a fast one.
    await user.getTestCoins();
    await user.moveFrom("Keelchain");
    await user.press(page.getByRole("radio", { name: "Fast" }));
    await user.deposit("1");
    await user.press(page.getByRole("radio", { name: "Standard" }));
    await user.deposit("2");
    await user.sees("Arrived", user.crossing("Deposit of 2 coins").locator("summary"));
  }));

test("a deposit that would lose much to fees needs a second yes, and one over its cap is refused", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    await user.createWallet();
    await user.getTestCoins();
    await devnet.control("setstrangers", 1.2, 10);
    const bridge = new Bridge(JSON.parse(readFileSync(devnet.networkFile, "utf8")));
    const quote = () => bridge.quoteDeposit(100_000);
    while (await quote().catch(() => null)) await user.page.waitForTimeout(200);
    await user.type("Amount", "0.001");
    await user.press("Review deposit");
    await user.sees(/would wait for fees to fall/);

    const { fee } = await bridge.quoteDeposit(1e8);
    await user.type("Amount", ((13 * fee) / 1e8).toFixed(8));
    await user.press("Review deposit");
    const yes = user.page.getByRole("checkbox", { name: /^I accept losing about \d+%/ });
    await user.press("Confirm deposit");
    assert.equal(await yes.isChecked(), false);
    await checkAccessible(user.page);
    await yes.check();
    await user.press("Confirm deposit");
    await user.sees(/^Your deposit of .* was sent/);
  }));

test("a dropped payment is cancelled, and each deposit is refunded alone, for a fee that is shown", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    await user.createWallet();
    await user.getTestCoins();
    const bob = await devnet.wallet("bob", ["new"]);
    await devnet.control("setpace", "on_demand", 0);
    await user.reviewPayment("1", bob.keelchain_address);
    await user.press("Confirm payment");
    await user.sees(/^Sent 1 coin/);
    const sent = await devnet.keelchain().unconfirmed([scriptOf(bob.keelchain_address)]);
    await devnet.control("mine", 1);
    await devnet.control("reorg", { depth: 1, drop: [sent[0]!.txid] });
    await user.press("Give it up");
    await user.sees(/for a fee of 0\.0000111 coins/);
    await checkAccessible(user.page);
    await user.press("Confirm giving it up");
    await user.sees("and 9.9999889 on the way");
    await user.reviewPayment("1", bob.keelchain_address);
    await user.press("Confirm payment");
    await user.sees("and 8.9999735 on the way");

    const address = await user.read("Deposit address");
    const small = [40_000, 50_000].map((units) => ({ address, units }));
    await devnet.control("faucet", small, true);
    await devnet.control("mine", 48);
    await devnet.control("setpace", "fixed", BLOCK_MS);
    const [one, other] = ["4", "5"].map((it) => user.crossing(`Deposit of 0.000${it} coins`));
    await user.sees("The network's fee is 0.0000145 coins, out of the deposit.", one);
    await user.press(user.button("Refund to my Keelchain address", one));
    await user.balance("Keelchain", (units) => units === parseCoins("8.9999735") + 38_550);
    await user.sees("Refundable", other);
  }));

test("after a deep reorg the wallet says so, and gives no wait", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    await user.createWallet();
    await user.getTestCoins();
    await user.deposit("2");
    await user.balance("Quay", (units) => units > 0);
    await devnet.control("setpace", "on_demand", 0);
    await user.reviewWithdrawal("1");
    await user.press("Confirm withdrawal");
    await user.sees(/^About \d+ seconds? left/, user.crossing("Withdrawal of 1 coin"));
    // The bridge would go on after a reorg that left it any block in common.
    const blocks = (await devnet.control("history")) as unknown[];
    await devnet.control("reorg", { depth: blocks.length - 1, remine: true });
    await user.sees("A deep reorg of Keelchain has stopped the bridge.");
    await user.sees("Stopped by a deep reorg", user.crossing("Withdrawal of 1 coin"));
    assert.doesNotMatch(
      await user.page.innerText("main"),
      /seconds? left|you can reclaim|in about \d/,
    );
    await checkAccessible(user.page);
  }));

test("the words are shown in no tab once they are encrypted, and on no page without TLS", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    await user.createWallet();
    await user.sees("Your coins");
    const twin = new User(await user.page.context().newPage());
    await twin.page.goto(devnet.webUrl);
    await twin.openSettings();
    await twin.press("Show the words");
    await user.openSettings();
    await user.type("New passphrase", "seven herons on a quay");
    await user.type("New passphrase again", "seven herons on a quay");
    await user.press("Encrypt this wallet");
    await twin.sees("Your wallet is locked");

    // The browser is handed the devnet's answers, and calls no other host.
    const ELSEWHERE = "http://wallet.test";
    await twin.page.route(`${ELSEWHERE}/**`, async (route) => {
      const url = route.request().url().replace(ELSEWHERE, devnet.webUrl);
      await route.fulfill({ response: await route.fetch({ url }) });
    });
    await twin.page.goto(`${ELSEWHERE}/`);
    await twin.sees("The wallet doesn't open over plain HTTP.");
    await twin.page.close();
  }));
