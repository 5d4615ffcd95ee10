import assert from "node:assert/strict";
import { test } from "node:test";
import { FerryError, Keys, newMnemonic } from "../../src/index.ts";
import { checkAccount } from "../../src/keys.ts";

test("a mnemonic may be typed carelessly, but not wrongly", () => {
  const words = newMnemonic();
  const typed = ` ${words.toUpperCase().replaceAll(" ", "  ")}\n`;
  assert.deepEqual(Keys.fromMnemonic(typed), Keys.fromMnemonic(words));
  assert.throws(() => Keys.fromMnemonic(words.replace(/ \w+$/, "")), FerryError);
});

test("an account that is anyone's, or that is no key, is refused", () => {
  checkAccount(Keys.fromMnemonic(newMnemonic()).account);
  for (const start of ["00", "01", "02", "zz"]) {
    assert.throws(() => checkAccount(start.padEnd(64, "0")), FerryError, start);
  }
});
