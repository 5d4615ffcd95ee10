// These leave the devnet with fewer operators, so their name puts them last.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Bridge, parseCoins, RejectedError } from "../../src/index.ts";
import { bridge, depositor, published, until, user } from "../devnet.ts";

async function control(act: object): Promise<void> {
  const headers = { "content-type": "application/json" };
  const call = { method: "POST", headers, body: JSON.stringify(act) };
  const response = await fetch(`${process.env.FERRY_WEB_URL}/devnet`, call);
  assert.ok(response.ok, await response.text());
}

test("with every operator away, a withdrawal is reclaimed with its fee", async (context) => {
  const { wallet } = await depositor(parseCoins("1"));
  await control({ act: "outage", of: "operators" });
  context.after(() => control({ act: "outage", of: "none" }));
  const before = await wallet.balance();
  const withdrawing = { address: wallet.keys.address, amount: 50_000, feeMax: 100_000 };
  const id = (await wallet.withdraw(withdrawing))[0]!;
  const reaches = (state: string) =>
    until(state, async () => (await bridge.withdrawal(id))?.state === state);

  await assert.rejects(wallet.reclaim(id), RejectedError);
  await reaches("reclaimable");
  await wallet.reclaim(id);
  await reaches("reclaimed");
  assert.equal(await wallet.balance(), before - published.network.fee);
});

test("after an ejection the address changes, and the new one is minted or refunded", async () => {
  const { wallet } = await user(parseCoins("3"));
  const old = await wallet.depositAddress();
  await control({ act: "false_claim" });
  await until("the ejection", async () => (await wallet.depositAddress()) !== old);
  await wallet.deposit(parseCoins("1"));
  await until("the mint", () => wallet.balance());

  const outpoint = await wallet.pay(await wallet.depositAddress(), 50_000);
  const alone = new Bridge({ ...published, quay_urls: [] }).wallet(wallet.keys);
  await until("the timeout", async () => (await alone.payments())[0]?.refundable);
  await alone.refund();
  await until("the Refund", async () => (await bridge.deposit(outpoint))?.state === "refunded");
});
