// These leave the devnet with fewer members, so their name puts them last.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { test } from "node:test";
import { Bridge, parseCoins, RejectedError } from "../../src/index.ts";
import { bridge, depositor, depositTooLittle, published, until, user } from "../devnet.ts";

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

  const outpoint = await depositTooLittle(wallet);
  const alone = new Bridge({ ...published, quay_urls: [] }).wallet(wallet.keys);
  await until("the timeout", async () => (await alone.payments())[0]?.refundable);
  await alone.refund();
  await until("the Refund", async () => (await bridge.deposit(outpoint))?.state === "refunded");
});

test("after a sequencer is replaced, old and new clients go on, at a new address", async () => {
  const { wallet } = await user(parseCoins("3"));
  const old = await wallet.depositAddress();
  const devnet = dirname(process.env.FERRY_NETWORK!);
  const cwd = `${devnet}/newcomer`;
  const sequencer = (name: string, ...words: string[]) =>
    execFileSync("ferry", ["sequencer", ...words, "--config", `${devnet}/${name}/config.toml`], {
      cwd,
    });
  mkdirSync(cwd);
  writeFileSync(`${cwd}/key`, randomBytes(32).toString("hex"), { mode: 0o600 });
  writeFileSync(`${cwd}/config.toml`, readFileSync(`${devnet}/sequencer-3/config.toml`));
  // The newcomer never starts, so each of the other three is needed from here on.
  sequencer(
    "newcomer",
    "apply",
    "--seat=3",
    "--peer-address=127.0.0.1:1",
    "--url=http://127.0.0.1:1",
  );
  [0, 1, 2].forEach((seat) => sequencer(`sequencer-${seat}`, "replace", "candidacy.json"));
  await until("the handover", async () => (await wallet.depositAddress()) !== old);

  const fresh = new Bridge(published, { timeoutMs: 60_000 });
  await fresh.quay.refresh();
  assert.equal(
    JSON.parse(fresh.storage.getItem(`ferrybridge/${published.network.id}/handovers`)!).length,
    1,
  );
  await fresh.wallet(wallet.keys).deposit(parseCoins("1"));
  await until("the mint", () => wallet.balance());
});
