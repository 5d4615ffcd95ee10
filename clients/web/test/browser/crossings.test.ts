// The everyday path, and one mnemonic in two places.

import assert from "node:assert/strict";
import { test } from "node:test";
import { parseCoins } from "@ferrybridge/client";
import { checkAccessible } from "../support/browser.ts";
import { scanQrCode } from "../support/scanner.ts";
import { inWorld } from "../support/world.ts";

test("a browser deposits, sends and withdraws, and its words restore it elsewhere", (t) =>
  inWorld(t, async ({ devnet, arrive, sent }) => {
    const alice = await arrive(devnet.webUrl);
    await alice.sees("Your keys stay here");
    await checkAccessible(alice.page);
    const words = await alice.createWallet();
    await alice.sees("Nothing has moved lately");

    // The command line derives the same account and addresses from the words.
    const twin = await devnet.wallet("twin", ["restore"], words);
    assert.equal(await alice.read("Quay account"), twin.account);
    assert.equal(
      await alice.read("Keelchain address"),
      (await devnet.wallet("twin", ["address"])).address,
    );
    const { address } = await devnet.wallet("twin", ["deposit"]);
    assert.equal(await alice.read("Deposit address"), address);
    assert.equal(await scanQrCode(alice.page), `bitcoin:${address}`);
    await alice.type("Amount", "1.5");
    const { uri } = await devnet.wallet("twin", ["deposit", "1.5", "--uri"]);
    assert.equal(await scanQrCode(alice.page), uri);
    await checkAccessible(alice.page);

    await alice.getTestCoins();
    await alice.type("Amount", "0.00001");
    await alice.press("Review deposit");
    await alice.sees("The least is 0.001 coins.");
    await alice.deposit("2");
    await checkAccessible(alice.page);
    await alice.sees("Arrived", alice.crossing("Deposit of 2 coins").locator("summary"));
    const minted = await alice.balance("Quay", (units) => units > parseCoins("1.99"));

    const bob = await devnet.wallet("bob", ["new"]);
    await alice.send("0.5", bob.account);
    assert.equal((await devnet.wallet("bob", ["balance"])).quay, parseCoins("0.5"));
    const left = await alice.balance("Quay", (units) => units < minted);

    await alice.moveFrom("Quay");
    await alice.type("Amount", "5");
    await alice.press("Review withdrawal");
    await alice.sees(/^That takes 5\.\d+ coins in all, and you have 1\.\d+ coins on Quay/);
    await alice.type("To Keelchain address", `bitcoin:${bob.keelchain_address}?amount=1`);
    await alice.press("Review withdrawal");
    await alice.sees("Expected wait");
    await checkAccessible(alice.page);
    const shownFee = await alice.page
      .getByRole("tabpanel")
      .locator("dt:text-is('Fee') + dd")
      .innerText();
    await alice.press("Confirm withdrawal");
    await alice.sees("Paid", alice.crossing("Withdrawal of 1 coin"));
    assert.equal(await alice.page.getByLabel("To Keelchain address").inputValue(), "");
    assert.equal((await devnet.wallet("bob", ["balance"])).keelchain, parseCoins("1"));
    const last = left - parseCoins("1") - parseCoins(shownFee.replace(" coins", ""));
    await alice.balance("Quay", (units) => units === last);
    assert.equal((await devnet.wallet("twin", ["balance"])).quay, last);

    await alice.reviewPayment("0.25", bob.keelchain_address);
    await alice.sees("Your Keelchain balance");
    await alice.press("Confirm payment");
    await alice.balance(
      "Keelchain",
      (units) => units > parseCoins("7.74") && units < parseCoins("7.75"),
    );
    await alice.crossing("Keelchain payment of 0.25 coins").waitFor();
    const activity = await alice.page
      .locator(".crossings > li")
      .evaluateAll((rows) => rows.map((row) => row.ariaLabel));
    // A withdrawal is dated by the block before it, so it may be on either side of the transfer.
    assert.deepEqual(
      activity.filter((name) => !name!.startsWith("Withdrawal")),
      [
        "Keelchain payment of 0.25 coins",
        "Sent payment of 0.5 coins",
        "Deposit of 2 coins",
        "Keelchain receipt of 10 coins",
      ],
    );
    assert.equal((await devnet.wallet("bob", ["balance"])).keelchain, parseCoins("1.25"));

    // A plain relay serves the same app, with none of the devnet's controls.
    const again = await arrive(devnet.relayUrl);
    await again.restore(words.replace(/\w+$/, "ferrybridge"));
    await again.sees(/^Those are not a wallet's words/);
    await checkAccessible(again.page);
    await again.type("Twelve words", ` ${words.toUpperCase()}\n`);
    await again.press("Restore");
    await again.balance("Quay", (units) => units === last);
    await again.sees("Arrived", again.crossing("Deposit of 2 coins"));
    await again.sees("Paid", again.crossing("Withdrawal of 1 coin"));
    assert.equal(await again.page.getByText(/test coins|Try to break it/).count(), 0);
    const control = await again.page.request.post(`${devnet.relayUrl}/devnet`, {
      data: { act: "false_claim" },
    });
    assert.equal(control.status(), 404);

    const isAtHome = (request: string) =>
      [devnet.webUrl, devnet.relayUrl].some((url) => request.startsWith(`${url}/`));
    const firstWords = new RegExp(words.split(" ").slice(0, 2).join(".{1,3}"));
    assert.deepEqual(
      sent().filter((it) => !isAtHome(it) || firstWords.test(it)),
      [],
    );
  }));

test("a fast deposit shows its fee first, and is advanced by a lender", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const alice = await arrive(devnet.webUrl);
    await alice.createWallet();
    await alice.getTestCoins();
    const speed = (name: string) => alice.page.getByRole("radio", { name });
    await alice.sees("Up to 0.012%");
    await alice.press(speed("Fast"));
    await alice.type("Amount", "2");
    await alice.press("Review deposit");
    await alice.sees("at most 0.00024 coins");
    await checkAccessible(alice.page);
    await devnet.advance(
      () => alice.confirmDeposit(),
      () => alice.sees("Arrived early", alice.crossing("Deposit of 2 coins").locator("summary")),
    );
    await alice.balance("Quay", (units) => units > parseCoins("1.9996"));

    const fast = await alice.read("Deposit address");
    await alice.press(speed("Standard"));
    await alice.page.getByText(fast).waitFor({ state: "detached" });
    assert.notEqual(await alice.read("Deposit address"), fast);
  }));
