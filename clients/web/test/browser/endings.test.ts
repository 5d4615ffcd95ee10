// What the public pages say of crossings that didn't cross.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { parseCoins } from "@ferrybridge/client";
import type { Overview } from "../../src/model/server.ts";
import { inWorld } from "../support/world.ts";

const BLOCK_MS = 500;

test("the explorer shows what a refund gave back, and its fee", (t) =>
  inWorld(
    t,
    async ({ devnet, arrive }) => {
      const user = await arrive(devnet.webUrl);
      await user.createWallet();
      await user.getTestCoins();
      await user.press("Stop the operators");
      await user.sees(/^Every operator is down/);
      await user.deposit("2");
      await user.sees("Refundable");
      const before = await user.balance("Keelchain", (units) => units < parseCoins("8"));
      await user.press("Refund to my Keelchain address");
      const back = (await user.balance("Keelchain", (units) => units > before)) - before;

      await user.goTo("Explorer");
      const figure = async (label: string) => {
        const text = await user.page.locator(`.entries dt:text-is("${label}") + dd`).textContent();
        return parseCoins(text!.split(" ")[0]!);
      };
      assert.equal(await figure("It gave back"), back);
      assert.equal(await figure("The refund's fee"), parseCoins("2") - back);
    },
    BLOCK_MS,
  ));

test("the overview tells of Quay's own vetoed Escape as cancelled", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const stranger = await arrive(devnet.webUrl);
    // An Escape takes minutes to begin, so the relay's account of one is put in.
    const escape = { txid: "ab".repeat(32), lot: 1, value: 5, operator: null, is_approved: true };
    const ending = { mined: 7, state: "killed", by: "cd".repeat(32), height: 9 } as const;
    const ask = () => stranger.page.request.get(new URL("overview.json", devnet.webUrl).href);
    let answer = await ask();
    while (!answer.ok()) answer = await sleep(100).then(ask);
    const claims = { open: 0, shown: [{ ...escape, ...ending }] };
    const json: Overview = { ...(await answer.json()), claims };
    await stranger.page.route("**/overview.json", (route) => route.fulfill({ json }));
    await stranger.goTo("Bridge");
    const said = await stranger.region("Claims").innerText();
    assert.match(said, /Cancelled[^]*An operator came back/);
    assert.doesNotMatch(said, /Killed|stake/);
  }));

test("a devnet's controls follow what another browser does", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const [first, second] = [await arrive(devnet.webUrl), await arrive(devnet.webUrl)];
    for (const user of [first, second]) {
      await user.goTo("Bridge");
      await user.sees("Stop the operators");
    }
    await first.press("Stop the operators");
    await second.sees("Stop Quay too");
  }));
