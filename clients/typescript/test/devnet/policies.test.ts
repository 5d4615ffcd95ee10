// An account whose keys the command line has changed.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { accountOf, Keys, newMnemonic, parseCoins } from "../../src/index.ts";
import { bridge, depositor, strangersAccount } from "../devnet.ts";

test("a hot key pays from its account up to its limit, and the first key no longer can", async (t) => {
  const { wallet: first, mnemonic } = await depositor(parseCoins("0.01"));
  const hot = bridge.wallet(Keys.fromMnemonic(newMnemonic(), undefined, first.keys.accountKey));
  const folder = mkdtempSync(`${tmpdir()}/ferry-policy-`);
  t.after(() => rmSync(folder, { recursive: true }));
  const ferry = (command: string, input?: string) => {
    const all = ["wallet", "--yes", "--wallet", `${folder}/first.json`, ...command.split(" ")];
    execFileSync("ferry", all, { input, stdio: "pipe" });
  };
  ferry("restore --no-passphrase", mnemonic);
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
