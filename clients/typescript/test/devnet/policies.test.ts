// Accounts whose keys, or whose addresses, are not just those of their first wallet.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import { accountOf, Keys, newMnemonic, parseCoins } from "../../src/index.ts";
import { bridge, depositor, payTooLittle, strangersAccount, until, user } from "../devnet.ts";

/** Runs `ferry wallet` with these words. */
function commandLine(context: TestContext, mnemonic: string) {
  const folder = mkdtempSync(`${tmpdir()}/ferry-policy-`);
  context.after(() => rmSync(folder, { recursive: true }));
  const ferry = (command: string, input?: string) => {
    const words = `wallet --yes --json --wallet ${folder}/wallet.json ${command}`.split(" ");
    return JSON.parse(execFileSync("ferry", words, { input, stdio: "pipe", encoding: "utf8" }));
  };
  ferry("restore --no-passphrase", mnemonic);
  return ferry;
}

test("a hot key pays from its account up to its limit, and the first key no longer can", async (t) => {
  const { wallet: first, mnemonic } = await depositor(parseCoins("0.01"));
  const hot = bridge.wallet(Keys.fromMnemonic(newMnemonic(), undefined, first.keys.accountKey));
  const ferry = commandLine(t, mnemonic);
  const [owner, key] = [strangersAccount(), accountOf(hot.keys.publicKey, bridge.network)];
  ferry(`policy set --threshold 1 --owner ${owner} --hot-key ${key} --daily-limit 0.005`);
  await bridge.quay.refresh();

  const [payee, amount] = [strangersAccount(), parseCoins("0.003")];
  assert.equal(hot.account, first.account);
  await hot.send(payee, amount);
  await assert.rejects(hot.send(payee, amount), /left of its daily limit/);
  await assert.rejects(first.send(payee, amount), /policy doesn't let/);
  assert.equal(await bridge.balance(payee), amount);
});

test("a deposit that a stranger can take back is not shown as the wallet's", async (t) => {
  const [{ wallet: cheat }, mnemonic] = [await user(parseCoins("0.01")), newMnemonic()];
  const [victim, ferry] = [bridge.wallet(Keys.fromMnemonic(mnemonic)), commandLine(t, mnemonic)];
  const terms = `--account ${victim.account} --descriptor ${cheat.keys.descriptor}`;
  await payTooLittle(ferry(`addresses ${terms} --range 0..1`).addresses[0].address);
  const listed = async () => (await bridge.deposits(victim.account)).items[0];
  const deposit = await until("the deposit", listed);

  assert.deepEqual([(await victim.deposits()).items, ferry("status").deposits], [[], []]);
  assert.equal(deposit.refund_key, cheat.keys.refundKey);
});
