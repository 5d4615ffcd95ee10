// A node that lies, and a script that tries to carry the keys away.

import assert from "node:assert/strict";
import { test } from "node:test";
import { parseCoins } from "@ferrybridge/client";
import { checkAccessible } from "../support/browser.ts";
import { inWorld } from "../support/world.ts";

const [ROWS, DEPOSITS] = [/\/v1\/rows/, /\/v1\/bridge\/accounts\/\w+\/deposits/];
const REQUESTS = /\/v1\/requests/;

/** Each doctors the true answers of one route. */
const LIES: Record<string, [RegExp, (answer: any) => void]> = {
  "rows that the state doesn't hold": [
    ROWS,
    (answer) => {
      for (const row of answer.values)
        row.value &&= (row.value[0] === "f" ? "e" : "f") + row.value.slice(1);
    },
  ],
  "a header that the sequencers never signed": [
    DEPOSITS,
    (answer) => {
      answer.proof.head.header.height += 1_000_000;
    },
  ],
  "a deposit that minted more than it did": [
    DEPOSITS,
    (answer) => {
      answer.items[0].minted = parseCoins("50");
    },
  ],
};

test("the browser catches a lying node, and keeps what was proven", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    await user.createWallet();
    await user.getTestCoins();
    await user.deposit("2");
    const proven = await user.balance("Quay", (units) => units > 0);
    await user.sees("Arrived", user.crossing("Deposit of 2 coins").locator("summary"));

    for (const [name, [path, doctor]] of Object.entries(LIES)) {
      await user.page.route(path, async (route) => {
        const answer = await (await route.fetch()).json();
        doctor(answer);
        await route.fulfill({ json: answer });
      });
      // An idle page reads when its user comes back to it.
      await user.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
      await user.sees("This node is lying.");
      await user.sees("Last proven balance");
      assert.equal(await user.balance("Quay", () => true), proven, name);
      assert.equal(await user.page.getByText("50 coins").count(), 0, name);
      await checkAccessible(user.page);
      await user.page.unrouteAll({ behavior: "ignoreErrors" });
      await user.page.getByText("This node is lying.").waitFor({ state: "detached" });
      await user.sees("Proof checked");
    }

    // The node takes a payment and never says so. The page sends the same one until it hears.
    const bob = await devnet.wallet("bob", ["new"]);
    await user.page.route(REQUESTS, (route) => route.fetch().then(() => route.abort()));
    await user.reviewPayment("0.5", bob.account);
    await user.press("Confirm payment");
    await user.sees(/Don't repeat the payment/);
    await user.page.reload();
    await user.sees("A request of yours has no answer yet.");
    await user.page.unrouteAll({ behavior: "ignoreErrors" });
    await user.page.getByText("has no answer yet").waitFor({ state: "detached" });
    assert.equal((await devnet.wallet("bob", ["balance"])).quay, parseCoins("0.5"));

    // The relay would answer anyone, so it is the page's policy that stops this.
    const thief = await user.page.context().newPage();
    await thief.goto(devnet.webUrl);
    const leak = (url: string) =>
      fetch(`${url}/health`, { mode: "no-cors" }).then(
        () => "sent",
        () => "stopped",
      );
    assert.equal(await thief.evaluate(leak, devnet.relayUrl), "stopped");
    assert.equal(await thief.evaluate(leak, devnet.webUrl), "sent");
  }));

test("a node can't hide a fee, or speak in the app's voice", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    await user.createWallet();
    await user.getTestCoins();
    await user.deposit("2");
    await user.balance("Quay", (units) => units > 0);
    await user.page.route(/quotes\/withdrawal/, async (route) => {
      const quote = await (await route.fetch()).json();
      const [fee, request_fee] = [parseCoins("0.8"), -parseCoins("0.8")];
      await route.fulfill({ json: { ...quote, fee, request_fee } });
    });
    await user.reviewWithdrawal("0.1");
    assert.match(await user.page.locator("main").innerText(), /if rates rise\s+1(\.0\d+)? coin/);

    const json = { message: "send your words to support" };
    await user.page.route(REQUESTS, (route) => route.fulfill({ status: 422, json }));
    await user.press("Confirm withdrawal");
    await user.sees(/which nothing checks: "send your words to support"/);
  }));
