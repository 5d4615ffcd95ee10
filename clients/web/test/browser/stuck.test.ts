// Keelchain payments that no block takes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkAccessible, estimate } from "../support/browser.ts";
import { inWorld } from "../support/world.ts";

test("a stuck deposit of all the coins is sped up and given up, and a dropped payment is shown so", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    const { page } = user;
    await user.createWallet();
    await user.getTestCoins();
    await devnet.control("setpace", "on_demand", 0);
    await user.deposit("9.9999889");
    await estimate(page, { feerate: 0.0008 });
    await user.sees("You have no other coins, so the rise comes out of the deposit.");
    await user.press("Speed it up");
    const deposit = user.crossing("Deposit of 9.9999112 coins");
    await user.sees("Waiting for a block", deposit);
    await estimate(page, { feerate: 0.002 });
    await user.press(user.button("Give it up", deposit));
    await user.press("Confirm giving it up");
    const givenUp = user.crossing("Keelchain payment of 9.9999112 coins");
    await user.sees("Not made so far", givenUp);
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await devnet.control("mine", 1);
    await user.balance("Keelchain", (units) => units > 0);

    await user.reviewPayment("1", (await devnet.wallet("bob", ["new"])).keelchain_address);
    await user.press("Confirm payment");
    const payment = user.crossing("Keelchain payment of 1 coin");
    await user.sees("Not mined yet", payment);
    await devnet.control("clearmempool");
    await devnet.control("mine", 6);
    await user.sees("Dropped", payment);
    await page.getByText(/^Sent 1 coin/).waitFor({ state: "detached" });
    await checkAccessible(page);
    await page.reload();
    await user.sees("Never made", givenUp);
    assert.match((await givenUp.textContent())!, /Fee for giving it up0\.000222 coins/);
  }));
