// Everything that moves coins, on a phone's width, with no pointer.

import assert from "node:assert/strict";
import { test } from "node:test";
import { parseCoins } from "@ferrybridge/client";
import { checkAccessible, PHONE } from "../support/browser.ts";
import { inWorld } from "../support/world.ts";

const REQUEST_FEE_UNITS = 100;

test("a keyboard alone, at a phone's width, deposits, sends, withdraws and reclaims", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl, "keyboard", PHONE);
    await user.createWallet();
    await user.getTestCoins();
    await user.deposit("3");
    await user.balance("Quay", (units) => units > parseCoins("2.99"));
    await checkAccessible(user.page);

    await user.send("0.25", (await devnet.wallet("bob", ["new"])).account);
    await user.reviewWithdrawal("1");
    await checkAccessible(user.page);
    await user.press("Confirm withdrawal");
    await user.sees("Paid", user.crossing("Withdrawal of 1 coin"));
    const before = await user.balance("Quay", (units) => units < parseCoins("1.75"));

    await user.press("Stop the operators");
    await user.sees(/^Every operator is down/);
    await user.reviewWithdrawal("0.5");
    await user.press("Confirm withdrawal");
    const unpaid = user.crossing("Withdrawal of 0.5 coins");
    await user.sees("Reclaimable", unpaid);
    await checkAccessible(user.page);
    await user.press("Show me");
    await unpaid.locator("summary:focus").waitFor();
    await user.press("Reclaim on Quay");
    await user.sees("Reclaimed", unpaid);
    await user.balance("Quay", (units) => units === before - REQUEST_FEE_UNITS);

    await user.openSettings();
    await user.press("Show the words");
    await checkAccessible(user.page);
    await user.press("I have them: remove this wallet");
    await user.sees("Create a wallet");
    assert.equal(await user.page.evaluate(() => localStorage.getItem("ferrybridge/words")), null);

    await user.goTo("Bridge");
    await user.sees("Silent", user.region("Operators"));
    await checkAccessible(user.page);
  }));
