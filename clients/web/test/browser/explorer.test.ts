// A stranger with no wallet finds what others did.

import assert from "node:assert/strict";
import { test } from "node:test";
import { checkAccessible, PHONE } from "../support/browser.ts";
import { inWorld } from "../support/world.ts";

const MEMO = "<img src=x> invoice 1042";

test("a fast deposit is found again by its txid, and its page leads to all the rest", (t) =>
  inWorld(t, async ({ devnet, arrive, sent }) => {
    const alice = await arrive(devnet.webUrl);
    const words = await alice.createWallet();
    await alice.getTestCoins();
    await alice.press(alice.page.getByRole("radio", { name: "Fast" }));
    const timeline = alice.crossing("Deposit of 2 coins");
    await devnet.advance(
      () => alice.deposit("2"),
      () => alice.sees("Arrived early", timeline.locator("summary")),
    );
    const txid = await timeline.locator("dt:text-is('Payment') + dd a").textContent();
    const { account } = await devnet.wallet("twin", ["restore"], words);
    const bob = await devnet.wallet("bob", ["new"]);
    await devnet.wallet("twin", ["send", "0.5", bob.account, "--memo", MEMO]);
    await devnet.wallet("twin", ["withdraw", "1", bob.keelchain_address]);

    const stranger = await arrive(devnet.relayUrl, "mouse", PHONE);
    const search = async (text: string) => {
      await stranger.type("Search", text);
      await stranger.press("Search");
    };
    const follow = (name: string | RegExp) =>
      stranger.press(stranger.page.getByRole("link", { name }).first());
    await stranger.goTo("Explorer");
    await stranger.sees("Payment of 0.5 coins");
    await search(txid!.replace(/:.*/, ""));
    await stranger.sees("Keelchain transaction");
    await stranger.sees("Paid early by a lender", stranger.crossing("Deposit of 2 coins"));
    await stranger.sees("Arrived", stranger.crossing("Deposit of 2 coins").locator("summary"));
    await checkAccessible(stranger.page);

    await follow(account);
    await stranger.sees("Withdrawal of 1 coin");
    await checkAccessible(stranger.page);
    await follow("Payments");
    await stranger.sees(MEMO);
    const csv = await stranger.page.getByRole("link", { name: /CSV/ }).getAttribute("href");
    const rows = (await (await stranger.page.request.get(csv!)).text()).trim().split("\n");
    assert(rows.length === 2 && rows[1]!.includes(MEMO), rows.join("\n"));

    const friend = await arrive(stranger.page.url());
    await friend.sees(MEMO);
    await follow(/^Quay block/);
    await stranger.sees(/^Sequencer \d$/);
    await search(bob.keelchain_address);
    await stranger.sees("Paid", stranger.crossing("Withdrawal of 1 coin").locator("summary"));
    await search("0");
    await stranger.sees("Withdrawal 0");
    await search("ab".repeat(32));
    await stranger.sees("Nothing of the bridge's has that name yet");
    await search(bob.account.replace(/.$/, (last: string) => (last === "q" ? "p" : "q")));
    await stranger.sees(/is mistyped/);
    await search(words);
    await search(words.replaceAll(" ", ","));
    await stranger.goTo("Bridge");
    await stranger.sees("1 deposit");
    await stranger.sees("1 withdrawal");
    await checkAccessible(stranger.page);
    const firstWords = new RegExp(words.split(" ").slice(0, 2).join(".{1,3}"));
    assert(!sent().some((it) => firstWords.test(it)), "the search box sent a wallet's words");

    await alice.press(alice.page.getByRole("link", { name: /payments too/ }));
    await alice.sees("Payment of 0.5 coins");
  }));

test("the explorer and the overview say so when the operators, and then Quay, have stopped", (t) =>
  inWorld(
    t,
    async ({ devnet, arrive }) => {
      const stranger = await arrive(`${devnet.webUrl.replace(/\/$/, "")}/#bridge`);
      const shoot = async (name: string) => {
        await checkAccessible(stranger.page);
        const folder = process.env.EXPLORER_SHOTS;
        if (folder)
          await stranger.page.screenshot({ path: `${folder}/${name}.png`, fullPage: true });
      };
      const { account } = await devnet.wallet("devnet/alice", ["balance"]);
      await stranger.press("Stop the operators");
      await stranger.sees("Stop Quay too");
      await devnet.wallet("devnet/alice", ["deposit", "2", "--no-wait"]);
      await stranger.sees(/no withdrawal is paid and no deposit is swept/);
      await shoot("standstill");
      await stranger.page.evaluate(
        (hash) => (location.hash = hash),
        `#explorer/account/${account}/`,
      );
      await stranger.sees("The bridge is standing still.");
      await stranger.sees("Timed out: its owner can refund it");
      const saving = stranger.page.waitForEvent("download");
      await stranger.press(stranger.page.getByRole("link", { name: /CSV/ }));
      assert.equal((await saving).suggestedFilename(), `${account}.csv`);
      await shoot("timed-out");

      const { keelchain_address } = await devnet.wallet("bob", ["new"]);
      await stranger.goTo("Bridge");
      await stranger.press("Stop Quay too");
      await stranger.sees(/Quay and every operator are down/);
      const { txid } = await devnet.wallet("devnet/alice", ["pay", "1", keelchain_address]);
      await stranger.goTo("Explorer");
      await stranger.sees(/^Timed out.*, as of block \d+$/);
      await shoot("stale");
      await stranger.type("Search", txid);
      await stranger.press("Search");
      await stranger.sees("Quay is down, or this indexer is cut off from it.");
      await stranger.sees(/This transaction is mined/);
      await shoot("search");
    },
    500,
  ));
