// Reorgs, fee bumps and a false claim, as a user sees them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Keys, parseCoins, scriptOf } from "@ferrybridge/client";
import type { Locator } from "playwright-core";
import { payment, signed } from "../../../typescript/src/keelchain/transactions.ts";
import type { Overview } from "../../src/model/server.ts";
import { checkAccessible } from "../support/browser.ts";
import type { Devnet } from "../support/devnet.ts";
import type { User } from "../support/user.ts";
import { BLOCK_MS, inWorld } from "../support/world.ts";

test("a false claim is killed in public view, and the vault stays whole", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const [user, onlooker] = [
      await arrive(devnet.webUrl),
      await arrive(`${devnet.webUrl}/#bridge`),
    ];
    await user.createWallet();
    const oldAddress = await user.read("Deposit address");
    await onlooker.sees("Nobody is claiming from the vault");
    await devnet.control("setpace", "on_demand", 0);
    await onlooker.press("Make a false claim");
    const claims = onlooker.region("Claims");
    await mineUntil(devnet, onlooker, claims.getByText("False claim", { exact: true }));
    await onlooker.sees(/Quay never approved it\. Anyone can challenge it in \d+ blocks/, claims);
    await checkAccessible(onlooker.page);
    await devnet.control("setpace", "fixed", BLOCK_MS);
    await onlooker.sees("Ejected", onlooker.region("Operators"));
    await onlooker.sees("Killed", claims);
    await onlooker.press("Inject a reorg");
    await onlooker.sees(/^A reorg replaced 3 blocks/);
    await onlooker.press("Mine a block");
    await onlooker.sees(/^Keelchain has one more block/);
    await onlooker.sees("Killed", claims);
    await onlooker.sees("Fully backed");
    await onlooker.page
      .getByRole("img", { name: /^led [1-9]/ })
      .first()
      .waitFor();

    // The operators have changed, and so has the address. The bridge goes on.
    await user.waitForNewAddress(oldAddress);
    await user.getTestCoins();
    await user.deposit("2");
    await user.balance("Quay", (units) => units > parseCoins("1.99"));

    // The vault gains the cheat's bond of 100 coins, less a tenth if a watcher reported it in time.
    const { vault }: Overview = await (await fetch(`${devnet.webUrl}/overview.json`)).json();
    const margins = new Set(
      vault.map((sample) => (sample.buried - sample.minted) / parseCoins("1")),
    );
    assert.match([...margins].join(), /^0,(90|100)$/);
  }));

test("a timeline follows its crossing through a fee bump and a reorg", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    const keys = Keys.fromMnemonic(await user.createWallet());
    await user.getTestCoins();
    const keelchain = devnet.keelchain();
    const { unspents } = await keelchain.scan([scriptOf(keys.address)]);
    const output = { script: scriptOf(await user.read("Deposit address")), value: parseCoins("2") };

    await devnet.control("setpace", "on_demand", 0);
    await user.deposit("2");
    const deposit = user.crossing("Deposit of 2 coins");
    await user.sees("Waiting for a block", deposit);

    // Paying again from the same coin, at a higher fee, is what a wallet's "bump" does.
    const first = await deposit.locator("dt:text-is('Payment') + dd").innerText();
    const funds = {
      script: scriptOf(keys.address),
      required: [],
      others: unspents,
      feeRate: 30_000,
    };
    const bumped = await signed(keys, payment(funds, [output])!);
    await keelchain.send(bumped.hex);
    const second = `${bumped.id}:0`;
    await deposit.getByText(first).waitFor({ state: "detached" });
    await user.sees(second, deposit);

    await devnet.control("mine", 1);
    await user.sees("Received", deposit);
    await user.press("Inject a reorg");
    await user.sees("Waiting for a block", deposit);
    await user.sees(/^A reorg undid its block/, deposit);
    await mineUntil(devnet, user, status(deposit, "Arrived"));
    assert.equal(await deposit.getByText(/^A reorg undid its block/).count(), 0);
    await user.balance("Quay", (units) => units > parseCoins("1.99") && units < parseCoins("2"));

    await user.reviewWithdrawal("1");
    await user.press("Confirm withdrawal");
    const withdrawal = user.crossing("Withdrawal of 1 coin");
    await mineUntil(devnet, user, status(withdrawal, "Paid, confirming"));
    await devnet.control("reorg", { depth: 5 });
    await user.sees(/^A reorg undid its block/, withdrawal);
    await mineUntil(devnet, user, status(withdrawal, "Paid"));
    const others = user.region("Activity").locator("summary", { hasNotText: "Keelchain address" });
    assert.equal(await others.count(), 2);
  }));

/** Mines one block at a time until `wanted` is shown, so that a slow page can't miss it. */
async function mineUntil(devnet: Devnet, user: User, wanted: Locator): Promise<void> {
  while ((await wanted.count()) === 0) {
    await devnet.control("mine", 1);
    await user.sees(new RegExp(`^(Keelchain b|B)lock ${await devnet.keelchain().height()}$`));
    await user.page.waitForTimeout(BLOCK_MS);
  }
}

function status(crossing: Locator, text: string): Locator {
  return crossing.locator("summary").getByText(text, { exact: true });
}
