// What the rows that Rust stores prove of a request.

import assert from "node:assert/strict";
import { test } from "node:test";
import { byte, join, Reader, varint } from "../../src/quay/codec.ts";
import { fateIn } from "../../src/quay/fate.ts";
import * as rows from "../../src/quay/rows.ts";

const ACCOUNT = "11".repeat(32);

/** The fate of a request with nonce 7 or another, by a block dated 100 s that has these rows. */
function fate(
  stored: { account?: number[]; deleted?: number; rules?: number },
  expiry_s: number | undefined,
  nonce = 7,
) {
  const values = new Map([
    [rows.account(ACCOUNT).key, stored.account && join(...stored.account.map((it) => varint(it)))],
    [rows.deletedAccounts.key, stored.deleted ? byte(stored.deleted) : undefined],
    [rows.rulesVersion.key, stored.rules ? join(byte(stored.rules), byte(0)) : undefined],
  ]);
  const get = ({ key, decode }: rows.Row<unknown>) => {
    const value = values.get(key);
    return value ? decode(new Reader(value)) : null;
  };
  const read = { header: { time_ms: 100_000 }, get } as unknown as rows.Rows;
  return fateIn(read, { account: ACCOUNT, nonce, expiry_s });
}

test("a request is open until its expiry, and then never executed", () => {
  for (const stored of [{}, { account: [5, 0] }]) {
    const fates = [101, 100, undefined].map((expiry) => fate(stored, expiry));
    assert.deepEqual(fates, ["open", "neverExecuted", "neverExecuted"]);
  }
});

test("nothing is claimed of what an account has forgotten, or of a deleted one", () => {
  // It knows from 50 on, and has one run: the nonces 8 and 9.
  const account = [5, 1, 50, 1, 8, 1, 60];
  for (const stored of [{ account, deleted: 70 }, { deleted: 50 }]) {
    assert.deepEqual([fate(stored, 49), fate(stored, 50)], ["forgotten", "neverExecuted"]);
  }
  const fates = [7, 8, 9, 10].map((nonce) => fate({ account }, 200, nonce));
  assert.deepEqual(fates, ["open", "nonceSpent", "nonceSpent", "open"]);
});

test("a request with no expiry is open in a state from before expiry", () => {
  assert.equal(fate({ account: [5, 0], rules: 2 }, undefined), "open");
  assert.equal(fate({ account: [5, 0], rules: 3 }, undefined), "neverExecuted");
});
