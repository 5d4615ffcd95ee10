// A withdrawal that its owner takes back.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Bridge } from "@ferrybridge/client";
import { checkAccessible } from "../support/browser.ts";
import { inWorld } from "../support/world.ts";

test("a queued withdrawal is cancelled, and a batched one offers no such thing", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    await user.createWallet();
    await user.getTestCoins();
    await user.deposit("4");
    await user.balance("Quay", (units) => units > 0);
    await devnet.control("setpace", "on_demand", 0);
    await user.press("Stop the operators");
    await user.sees(/^Every operator is down/);
    // A Keelchain block that Quay has yet to see would batch the whole queue.
    const bridge = new Bridge(JSON.parse(readFileSync(devnet.networkFile, "utf8")));
    const height = await devnet.keelchain().call("getblockcount", []);
    while ((await bridge.quoteDeposit(1_000_000)).keelchain_height !== height) await sleep(100);

    await user.reviewWithdrawal("1");
    await user.press("Confirm withdrawal");
    const batched = user.crossing("Withdrawal of 1 coin");
    await user.sees(/^Any operator may pay it/, batched);
    assert.equal(await user.button("Cancel it", batched).count(), 0);
    const before = await user.balance("Quay", (units) => units < 300_000_000);

    // It waits for as long as nobody has offered to pay the first.
    await user.reviewWithdrawal("2");
    await user.press("Confirm withdrawal");
    const queued = user.crossing("Withdrawal of 2 coins");
    await user.button("Cancel it", queued).waitFor();
    await user.balance("Quay", (units) => units < 100_000_000);
    await checkAccessible(user.page);
    await user.press(user.button("Cancel it", queued));
    await user.sees("Cancelled", queued);
    const after = await user.balance("Quay", (units) => units > 200_000_000);
    assert.equal(before - after, bridge.network.fee);

    await user.goTo("Explorer");
    const entry = user.page.locator(".entries").getByRole("listitem", { name: "Withdrawal of 2" });
    await user.sees("Cancelled", entry);
  }));
