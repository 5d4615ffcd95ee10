// A payment that is large enough for the signing worker.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Keys, newMnemonic } from "@ferrybridge/client";
import { inWorld } from "../support/world.ts";

const COINS = 40;
/** The page would sign by itself if its worker failed, so only this shows which of them did. */
const WATCH_WORKERS = `
  window.answers = [];
  window.Worker = class extends Worker {
    constructor(...given) {
      super(...given).addEventListener("message", ({ data }) => answers.push(data?.length));
    }
  };
`;

test("a worker signs a payment from many coins, and the page may compile nothing", (t) =>
  inWorld(t, async ({ devnet, arrive }) => {
    const [words, shop] = [newMnemonic(), Keys.fromMnemonic(newMnemonic()).address];
    const coin = { address: Keys.fromMnemonic(words).address, units: 1e8 };
    await devnet.control("faucet", Array(COINS).fill(coin), true);
    const user = await arrive(devnet.relayUrl);
    await user.page.addInitScript(WATCH_WORKERS);
    const served = await user.page.reload();
    assert.doesNotMatch(served!.headers()["content-security-policy"]!, /unsafe/);
    await user.restore(words);
    await user.balance("Keelchain", (units) => units === COINS * coin.units);
    await user.reviewPayment(`${COINS - 0.5}`, shop);
    await user.press("Confirm payment");
    await user.sees(/^Sent 39.5 coins to/);
    assert.deepEqual(await user.page.evaluate("answers"), [COINS]);
  }));
