// Keelchain payments that no block takes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { scriptOf } from "@ferrybridge/client";
import { checkAccessible, estimate } from "../support/browser.ts";
import { inWorld, type World } from "../support/world.ts";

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
    await page.getByText(/^Your deposit of 9\.9999889/).waitFor({ state: "detached" });
    await estimate(page, { feerate: 0.002 });
    await user.press(user.button("Give it up", deposit));
    await user.press("Confirm giving it up");
    const givenUp = user.crossing("Unmade deposit of 9.9999112 coins");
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

/** A user with 10 coins, on a Keelchain that mines only when told to. */
async function withNoBlocks({ devnet, arrive }: World) {
  const user = await arrive(devnet.webUrl);
  const words = await user.createWallet();
  await user.getTestCoins();
  await user.read("Deposit address");
  await devnet.control("setpace", "on_demand", 0);
  return { user, words, devnet, page: user.page };
}

test("a stuck cancellation is sped up, and a deposit from its coins is sped up and given up", (t) =>
  inWorld(t, async (world) => {
    const { user, devnet, page } = await withNoBlocks(world);
    await user.deposit("9.9999889");
    await estimate(page, { feerate: 0.0002 });
    await user.press("Give it up");
    await user.press("Confirm giving it up");
    await user.sees("and 9.9999778 on the way");
    await estimate(page, { feerate: 0.0004 });
    await user.sees(/The fee is then 0\.0000444 coins in all/);
    await checkAccessible(page);
    await user.press("Speed up the cancellation");
    await user.sees("and 9.9999556 on the way");

    // Each fee is 154 or 111 vbytes at the going rate, and what the cancellation's 111 lack of it.
    await estimate(page, { feerate: 0.0008 });
    await user.deposit("0.1");
    await user.sees("and 9.899788 on the way");
    await estimate(page, { feerate: 0.001 });
    const deposit = user.crossing("Deposit of 0.1 coins");
    await user.sees("The network's fee is then 0.0002206 coins in all.", deposit);
    await user.press("Speed it up");
    await user.sees("and 9.899735 on the way");
    await estimate(page, { feerate: 0.003 });
    await user.sees("The network's fee is then 0.0007506 coins in all.", deposit);
    await user.press("Give it up");
    await user.press("Confirm giving it up");
    await user.sees("Not made so far", user.crossing("Unmade deposit of 0.1 coins"));
    await devnet.control("mine", 1);
    assert.equal(await user.balance("Keelchain", (units) => units > 0), 1e9 - 300 * 2 * 111);
  }));

test("while Quay is down a stuck deposit is sped up and given up", (t) =>
  inWorld(t, async (world) => {
    const { user, devnet, page } = await withNoBlocks(world);
    await user.press("Stop the operators");
    await user.press("Stop Quay too");
    await user.sees("Quay is down, or this node is cut off from it.");
    await user.deposit("2");
    await estimate(page, { feerate: 0.0008 });
    await user.press("Speed it up");
    await user.sees("and 7.9998768 on the way");
    await estimate(page, { feerate: 0.002 });
    await user.press("Give it up");
    await user.press("Confirm giving it up");
    await user.sees("Not made so far", user.crossing("Unmade deposit of 2 coins"));
    await devnet.control("mine", 1);
    assert.equal(await user.balance("Keelchain", (units) => units > 0), 1e9 - 200 * 111);
  }));

test("a stuck payment from Send is sped up and given up, and its change is not promised", (t) =>
  inWorld(t, async (world) => {
    const { user, devnet, page } = await withNoBlocks(world);
    const bob = (await devnet.wallet("bob", ["new"])).keelchain_address;
    await user.reviewPayment("0.5", bob);
    await user.press("Confirm payment");
    const payment = user.crossing("Keelchain payment of 0.5 coins");
    await user.sees("Not mined yet", payment);
    await estimate(page, { feerate: 0.0008 });
    await user.sees("Fee too low", payment);
    await user.reviewPayment("1", bob);
    await user.sees(/Another 9\.4999846 waits behind a payment whose fee is too low\.$/);
    await user.button("Speed it up", payment).waitFor();
    await checkAccessible(page);
    await user.press("Speed it up");
    await user.sees("and 9.4998768 on the way");
    await estimate(page, { feerate: 0.002 });
    await user.press("Give it up");
    await user.press("Confirm giving it up");
    await user.sees("Not made so far", payment);
    await devnet.control("mine", 1);
    assert.equal(await user.balance("Keelchain", (units) => units > 0), 1e9 - 200 * 111);
  }));

test("a deposit that another browser gave up holds up no new one", (t) =>
  inWorld(t, async (world) => {
    const { user, words, devnet, page } = await withNoBlocks(world);
    await user.deposit("2");
    await devnet.wallet("twin", ["restore"], words);
    await devnet.wallet("twin", ["cancel"]);
    await user.sees("Not made so far", user.crossing("Unmade deposit of 2 coins"));
    assert.equal(await page.getByText(/has dropped|was not made/).count(), 0);
    await user.deposit("3");
    await user.sees("Waiting for a block", user.crossing("Deposit of 3 coins"));
  }));

test("coins that are held to repay a lender are not in the balance", (t) =>
  inWorld(t, async (world) => {
    const { user, devnet, page } = await withNoBlocks(world);
    await user.press(page.getByRole("radio", { name: /^Fast/ }));
    await user.deposit("2");
    const address = await user.read("Deposit address");
    const [deposit] = await devnet.keelchain().unconfirmed([scriptOf(address)]);
    await devnet.control("mine", 1);
    await user.balance("Quay", (units) => units > 0);
    await devnet.control("reorg", { depth: 1, drop: [deposit!.txid] });
    await user.sees("and 10 held to repay a lender");
    assert.equal(await user.balance("Keelchain", () => true), 0);
    await user.sees(/So 10 coins of yours are held for it/);
    assert.equal(await user.button("Give it up").count(), 0);
  }));
