// Getting a deposit back while Quay and every operator are down.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { parseCoins } from "@ferrybridge/client";
import { AnnouncementReader } from "../../../typescript/src/keelchain/announcements.ts";
import { checkAccessible, PATIENCE_MS } from "../support/browser.ts";
import type { Devnet } from "../support/devnet.ts";
import type { User } from "../support/user.ts";
import { BLOCK_MS, inWorld } from "../support/world.ts";

const NOWHERE = "http://127.0.0.1:1";

test("with Quay and the operators down, the words and a Keelchain node refund a deposit", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const [alice, bob] = [await arrive(devnet.webUrl), await arrive(devnet.webUrl)];
    const [, bobsWords] = await Promise.all([alice.createWallet(), bob.createWallet()]);
    await Promise.all([alice.getTestCoins(), bob.getTestCoins()]);
    const [alicesFirst, bobsFirst] = await Promise.all([
      alice.read("Deposit address"),
      bob.read("Deposit address"),
    ]);
    await bob.openSettings();
    const [download] = await Promise.all([
      bob.page.waitForEvent("download"),
      bob.press("Save network.json"),
    ]);
    const saved = JSON.parse(readFileSync(await download.path(), "utf8"));

    // An ejection changes the addresses, after Bob has saved his file.
    await alice.press("Make a false claim");
    await Promise.all([alice.waitForNewAddress(alicesFirst), bob.waitForNewAddress(bobsFirst)]);
    await announcementIsMined(devnet);

    await alice.press("Stop the operators");
    await alice.sees(/^Every operator is down/);
    await alice.press("Stop Quay too");
    await alice.sees(/^Quay and every operator are down/);
    await Promise.all([alice.deposit("2"), bob.deposit("3")]);
    await bob.page.context().close();
    await alice.sees("Quay is down, or this node is cut off from it.");

    // Alice stays on a site whose way to Keelchain fails too, and names a node of her own.
    await alice.page.route(/\/(keelchain$|v1\/)/, (route) => route.abort());
    await alice.sees("Neither ledger can be reached.");
    await alice.openSettings();
    await alice.type("Keelchain node", devnet.keelchainUrl);
    await alice.press("Use this node");

    // Bob has lost both his browser and the site that his saved file names.
    assert(saved.keelchain_url.startsWith(devnet.webUrl));
    const file = join(devnet.folder, "saved.json");
    writeFileSync(file, JSON.stringify(saved).replaceAll(devnet.webUrl, NOWHERE));
    const newBob = await arrive(
      await devnet.ownServer("--network", file, "--keelchain", devnet.keelchainUrl),
    );
    await newBob.restore(bobsWords);

    await Promise.all([refund(alice, "Deposit of 2 coins"), refund(newBob, "Deposit of 3 coins")]);
  }));

/** Operators post each new roster on Keelchain, for those who will have to do without Quay. */
async function announcementIsMined(devnet: Devnet): Promise<void> {
  const announcementReader = new AnnouncementReader(
    devnet.keelchain(),
    JSON.parse(readFileSync(devnet.networkFile, "utf8")),
  );
  const deadline = Date.now() + PATIENCE_MS;
  // A devnet begins with one, of the roster that has its deposit keys.
  while ((await announcementReader.read()).length < 2) {
    assert(Date.now() < deadline, "no operator posted the new roster");
    await setTimeout(BLOCK_MS);
  }
}

async function refund(user: User, name: string): Promise<void> {
  await user.sees("Refundable", user.crossing(name));
  await user.balance("Keelchain", (units) => units < parseCoins("8"));
  await checkAccessible(user.page);
  await user.press("Refund to my Keelchain address");
  await user.sees("Refunded", user.crossing(name));
  await user.balance("Keelchain", (units) => units > parseCoins("9.999"));
}
