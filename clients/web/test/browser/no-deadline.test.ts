// A withdrawal that Quay has no room for, or operators no coins.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkAccessible } from "../support/browser.ts";
import { inWorld } from "../support/world.ts";

test("going without a deadline is offered only after a refusal, and sent only if chosen", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    const { page } = user;
    await user.createWallet();
    await user.getTestCoins();
    await user.deposit("2");
    await user.balance("Quay", (units) => units > 0);
    await user.moveFrom("Quay");
    const choice = page.getByRole("checkbox", { name: /withdraw with no deadline/ });
    assert.equal(await choice.count(), 0);

    const isForRoom = (url: URL) =>
      url.pathname.endsWith("quotes/withdrawal") && !url.searchParams.has("no_deadline");
    const json = { code: "rejected", message: "it can't be paid within 2 hours" };
    await page.route(isForRoom, (route) => route.fulfill({ status: 422, json }));
    await user.type("Amount", "1");
    await choice.waitFor();
    assert.equal(await choice.isChecked(), false);
    await choice.check();
    await checkAccessible(page);
    await user.press("Review withdrawal");
    await user.sees(/^no deadline$/);
    const sent = page.waitForRequest(
      (it) => !!it.postData()?.includes("withdraw_without_deadline"),
    );
    await user.press("Confirm withdrawal");
    await sent;
    await user.sees("Paid", user.crossing("Withdrawal of 1 coin"));
  }));

test("a withdrawal that operators can't front at once says what comes first, and promises nothing", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const user = await arrive(devnet.webUrl);
    await user.createWallet();
    await user.getTestCoins();
    await user.deposit("2");
    await user.balance("Quay", (units) => units > 0);
    await user.moveFrom("Quay");
    const short = { first_amount: 25_000_000, expected_blocks: 15, promised_blocks: null };
    await user.page.route(
      (url) => url.pathname.endsWith("quotes/withdrawal"),
      async (route) => {
        const quote = await (await route.fetch()).json();
        await route.fulfill({ json: { ...quote, ...short, first_blocks: 1 } });
      },
    );
    await user.type("Amount", "1");
    await user.press("Review withdrawal");
    await user.sees(/^0\.25 coins in 1 block.*, and the rest in 15 blocks/);
    await user.sees(/^no deadline$/);
    await user.page.getByRole("button", { name: "Confirm withdrawal" }).waitFor();
    assert.match(await user.page.locator(".review").first().innerText(), /too few coins/);
    const sent = user.page.waitForRequest(
      (it) => !!it.postData()?.includes("withdraw_without_deadline"),
    );
    await user.press("Confirm withdrawal");
    await sent;
  }));
