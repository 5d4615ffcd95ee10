// Several tabs and browsers at once.

import { test } from "node:test";
import { User } from "../support/user.ts";
import { inWorld } from "../support/world.ts";

/** A browser opens this many connections to a server that speaks HTTP/1. */
const CONNECTIONS_MAX = 6;

test("with more tabs open than the browser has connections, each pays and is told", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const first = await arrive(devnet.webUrl);
    await first.createWallet();
    await first.getTestCoins();
    await first.deposit("2");
    const [before, tabs] = [await first.balance("Quay", (units) => units > 0), [first]];
    while (tabs.length <= CONNECTIONS_MAX) {
      const tab = new User(await first.page.context().newPage());
      await tab.page.goto(devnet.webUrl);
      await tab.balance("Quay", (units) => units === before);
      tabs.push(tab);
    }
    await first.send("0.5", (await devnet.wallet("bob", ["new"])).account);
    for (const tab of tabs) await tab.balance("Quay", (units) => units < before);
  }));
