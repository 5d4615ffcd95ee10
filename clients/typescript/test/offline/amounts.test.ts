import assert from "node:assert/strict";
import { test } from "node:test";
import { FerryError, formatCoins, parseCoins } from "../../src/index.ts";

test("coins are read and shown exactly", () => {
  const pairs = { "0": 0, "0.00000001": 1, "0.29": 29_000_000, "20999999.99999999": 21e14 - 1 };
  for (const [coins, units] of Object.entries(pairs)) {
    assert.deepEqual([parseCoins(coins), formatCoins(units)], [units, coins]);
  }
});

test("anything that would need rounding or guessing is refused", () => {
  for (const text of ["", "-1", "1e3", "1,5", " 1", "0.000000001", "99999999.99999999"]) {
    assert.throws(() => parseCoins(text), FerryError, text);
  }
});
