import assert from "node:assert/strict";
import { test } from "node:test";
import type { DepositItem, WithdrawalItem } from "@ferrybridge/client";
import { unlisted, unmatched } from "../../src/model/absence.ts";
import { describe, hashOf, isPage, type Place, placeOf } from "../../src/model/explorer.ts";
import { standstill } from "../../src/model/overview.ts";

const NOWHERE = { name: undefined, filter: undefined, search: undefined, cursor: undefined };

test("an explorer's URL says all that its page shows", () => {
  const places: Place[] = [
    {},
    { search: "a&b=c?#" },
    { name: { type: "deposit", id: `${"ab".repeat(32)}:1` } },
    { name: { type: "account", id: "tquay1x" }, filter: "Payments", cursor: "12-3" },
  ];
  for (const place of places) assert.deepEqual(placeOf(hashOf(place)), { ...NOWHERE, ...place });
});

test("a made-up URL names no page, and can put no sentence on one", () => {
  const hashes = ["/constructor/1", "/account/call%20us", "/account/..", "?filter=toString"];
  for (const hash of hashes) assert.deepEqual(placeOf(`#explorer${hash}`), NOWHERE);
});

const TXID = "ab".repeat(32);
const listed = { cursor: "1-1", height: 1, time_ms: 0, timeline: [], account: "a", address: "b" };
const waiting = { state: "waiting" as const, txid: null, txid_height: null, waited_blocks: null };
const deposit: DepositItem = {
  ...{ kind: "deposit", ...listed, ...waiting, outpoint: `${TXID}:0`, value: 5, mined_height: 7 },
  ...{ minted: null, advanced: null, lender: null },
};
const withdrawal: WithdrawalItem = {
  ...{ kind: "withdrawal", ...listed, ...waiting, id: 0, amount: 5 },
  ...{ fee: 2_000, request: TXID, request_fee: 100 },
};

test("a link with a trailing slash or an escaped colon opens its own page, and a broken one none", () => {
  const name = { type: "deposit", id: `${TXID}:1` };
  for (const id of [`${TXID}:1/`, `${TXID}%3A1`, `${TXID}%3a1/?cursor=1-1`]) {
    assert.deepEqual(placeOf(`#explorer/deposit/${id}`).name, name);
  }
  const hashes = ["#explorer/", "#explorer/deposit/", "#explorer/deposits/1"];
  assert.deepEqual(hashes.map(isPage), [true, false, false]);
});

test("a crossing that has timed out says what its owner can do", () => {
  assert.equal(describe(deposit).standing[0], "Confirming");
  assert.match(describe({ ...deposit, timeout: "passed" }).standing[0], /^Timed out.*refund/);
  assert.match(describe({ ...withdrawal, timeout: "passed" }).standing[0], /^Timed out.*reclaim/);
});

test("while Quay is down, no state that may have passed is shown as the present", () => {
  const sight = { seen: 9, tip: 30, isStale: true };
  assert.deepEqual(describe(deposit, sight).standing, ["Confirming, as of block 9", "neutral"]);
  assert.deepEqual(describe({ ...deposit, state: "minted" }, sight).standing, ["Arrived", "good"]);
});

test("a withdrawal's fee is what its account lost", () => {
  const fee = (state: WithdrawalItem["state"]) =>
    new Map(describe({ ...withdrawal, state }).facts).get("Fee");
  assert.deepEqual([fee("paid"), fee("reclaimed")], ["0.000021 coins", "0.000001 coins"]);
});

test("a lock's page shows the swap in its memo, and any other memo as the payer's", () => {
  const keys = [...Array(64).fill(7), 32, ...Array(32).fill(0xab)];
  const terms = Buffer.from([0xa0, 0x8d, 6, 0xe8, 7, 4, ...keys, 1, 9]).toString("base64");
  const lock = { kind: "lock", ...listed, state: "open", request: TXID, amount: 200_000 } as const;
  const rest = {
    from: "a",
    to: "b",
    hash: TXID,
    timeout_s: null,
    timeout_height: 1_144,
    secret: null,
  };
  const shown = (memo: string) => {
    const { title, facts } = describe({ ...lock, ...rest, timeline: [], memo });
    return [title, ...facts.slice(2, 6).map(([, value]) => value)];
  };
  assert.deepEqual(shown(`swap1:${terms}`), [
    ...["Swap of 0.002 coins", null, "0.001 coins, 4 blocks deep"],
    ...[
      { type: "transaction", id: TXID },
      { type: "keelchain_block", id: 1_000 },
    ],
  ]);
  assert.deepEqual(shown("swap1:AA=="), [
    "Lock of 0.002 coins",
    { quoted: "swap1:AA==" },
    null,
    null,
    null,
  ]);
});

test("a block's page marks the crossings that a reorg took from it", () => {
  const moved = (item: DepositItem | WithdrawalItem) =>
    describe(item, undefined, { type: "keelchain_block", id: "7" }).moved !== undefined;
  const stayed = [deposit, { ...withdrawal, txid_height: 7 }];
  const left = [{ ...deposit, mined_height: 8 }, { ...deposit, mined_height: null }, withdrawal];
  assert.deepEqual(
    [stayed.map(moved), left.map(moved)],
    [
      [false, false],
      [true, true, true],
    ],
  );
});

test("a search keeps looking only for what can still appear", () => {
  const known = { isStale: false, confirmations: null, burialBlocks: 6 };
  const said = (text: string, rest = {}) => unmatched(text, { ...known, ...rest }).join(". ");
  assert.match(said(TXID), /keeps looking/);
  assert.match(said(TXID.slice(0, 20)), /not a whole id.*has 20 characters/);
  assert.match(said("bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt081"), /mistyped/);
  assert.match(said(TXID, { isStale: true, confirmations: 3 }), /is mined.*until Quay/);
  assert.match(unlisted({ ...known, confirmations: 1 }).join(". "), /is mined.*Challenge.*has 6/);
});

test("the overview says when nothing is paid or swept", () => {
  const quay = { height: 1, time_ms: 0, keelchain_height: 1, has_deep_reorg: false, alarms: [] };
  const silent = { id: 0, standing: "benched", bond: 0, credit: 0 } as const;
  const operators = [silent, { ...silent, standing: "active" } as const];
  assert.equal(standstill({ quay, operators }), null);
  assert.match(String(standstill({ quay, operators: [silent] })), /no withdrawal is paid/);
  const stopped = { ...quay, has_deep_reorg: true };
  assert.match(String(standstill({ quay: stopped, operators })), /Nothing is paid/);
});
