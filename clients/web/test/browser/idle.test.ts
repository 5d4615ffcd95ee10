// A wallet that is left open listens, and doesn't poll.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { parseCoins } from "@ferrybridge/client";
import { inWorld } from "../support/world.ts";

const MINUTE_MS = 60_000;

test("an idle wallet makes at most 4 calls a minute, and is still told of a payment", (t) =>
  inWorld(t, async ({ devnet, arrive, sent }) => {
    const user = await arrive(devnet.webUrl);
    const words = await user.createWallet();
    await user.getTestCoins();
    await user.deposit("2");
    const before = await user.balance("Quay", (units) => units > 0);
    await user.sees("Arrived", user.crossing("Deposit of 2 coins").locator("summary"));
    const block = async () =>
      Number((await user.page.getByText(/^Keelchain block \d+$/).innerText()).split(" ")[2]);

    // The minute begins once the reads that the mint set off have ended.
    for (let [count, looks] = [-1, 0]; count < sent().length && looks < 10; looks++) {
      count = sent().length;
      await sleep(3_000);
    }
    const [first, firstBlock] = [sent().length, await block()];
    await sleep(MINUTE_MS);
    const calls = sent().slice(first);
    t.diagnostic(`${calls.length} calls in ${(await block()) - firstBlock} blocks`);
    assert(calls.length <= 4, `it made ${calls.length} calls:\n${calls.slice(0, 20).join("\n")}`);
    assert((await block()) > firstBlock);

    await devnet.wallet("twin", ["restore"], words);
    await devnet.wallet("twin", ["send", "0.5", (await devnet.wallet("bob", ["new"])).account]);
    await user.balance("Quay", (units) => units < before - parseCoins("0.5"));
  }));
