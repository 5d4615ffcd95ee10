import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bech32m } from "@scure/base";
import { accountOf, FerryError, keyOf, Keys, newMnemonic, scriptOf } from "../../src/index.ts";

const DEVNET = { devnet: true };

test("a mnemonic may be typed carelessly, but not wrongly", () => {
  const words = newMnemonic();
  const typed = ` ${words.toUpperCase().replaceAll(" ", "  ")}\n`;
  assert.deepEqual(Keys.fromMnemonic(typed), Keys.fromMnemonic(words));
  assert.throws(() => Keys.fromMnemonic(words.replace(/ \w+$/, "")), FerryError);
});

test("an account that is anyone's, or that is no key, is refused", () => {
  for (const start of ["00", "01", "02", "zz"]) {
    const check = () => keyOf(accountOf(start.padEnd(64, "0"), DEVNET), DEVNET);
    assert.throws(check, FerryError, start);
  }
});

test("an account with any wrong character is refused, as is a bare key or another network's", () => {
  const { accountKey } = Keys.fromMnemonic(newMnemonic());
  const account = accountOf(accountKey, DEVNET);
  assert.equal(keyOf(account.toUpperCase(), DEVNET), accountKey);
  for (const [place, right] of [...account].entries()) {
    const typo = account.slice(0, place) + (right === "x" ? "y" : "x") + account.slice(place + 1);
    assert.throws(() => keyOf(typo, DEVNET), FerryError, typo);
  }
  assert.throws(() => keyOf(accountKey, DEVNET), /not a Quay account/);
  assert.throws(() => keyOf(account, { devnet: false }), /another network/);
});

test("an address of the wrong kind is not called mistyped", () => {
  const keys = Keys.fromMnemonic(newMnemonic());
  assert.throws(() => scriptOf(`bitcoin:${keys.address}`), /a URI/);
  assert.throws(() => scriptOf(accountOf(keys.accountKey, DEVNET)), /a Quay account/);
  assert.throws(() => scriptOf("bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4"), /another chain/);
});

test("no address is taken that anyone could spend from", () => {
  assert.throws(() => scriptOf("bcrt1pfeesnyr2tx"), /anyone could spend/);
  for (const [version, bytes] of [
    [1, 20],
    [2, 32],
    [16, 2],
  ] as const) {
    const program = bech32m.toWords(new Uint8Array(bytes).fill(7));
    assert.throws(() => scriptOf(bech32m.encode("bcrt", [version, ...program])), FerryError);
  }
});

test("words that need an account or a signer open no other wallet", () => {
  const path = new URL("../../../../../testing/wallet-vectors.json", import.meta.url);
  const { descriptor, accountKey } = Keys.fromMnemonic(newMnemonic());
  for (const { text, ...needs } of JSON.parse(readFileSync(path, "utf8")).needs) {
    for (const words of [text, newMnemonic(needs)]) {
      const opens = (signer?: string, account?: string) => {
        try {
          return !!Keys.fromMnemonic(words, signer, account);
        } catch (error) {
          assert(error instanceof FerryError);
          return false;
        }
      };
      assert.deepEqual(
        [opens(descriptor), opens(undefined, accountKey), opens(descriptor, accountKey)],
        [!needs.account, !needs.signer, true],
      );
    }
  }
});
