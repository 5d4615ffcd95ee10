// Deposits that Keelchain has and Quay doesn't list.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Quay, type SignedRequest } from "../../src/index.ts";
import { announcementOf, depositOutput } from "../../src/keelchain/scripts.ts";
import { Reader } from "../../src/reader.ts";
import { Rosters } from "../../src/rosters.ts";
import { keys, node, params, shop } from "../keelchain.ts";
import { vectors } from "../vectors.ts";

const { address } = depositOutput(announcementOf(vectors.parameters.roster, params), params, keys);

test("a deposit that Quay has forgotten is followed on Keelchain until it is refunded", async (context) => {
  const { wallet, chain } = await node(context);
  context.mock.method(Reader.prototype, "deposit", async () => null);
  const [outpoint, other] = [await wallet().pay(address, 1e8), await wallet().pay(shop, 1e8)];
  const state = async () => (await wallet().findDeposit(outpoint))?.state;
  assert.equal(await state(), undefined);
  chain.mine(600);
  assert.equal(await state(), "refundable");
  await wallet().refund();
  chain.mine(params.burial_blocks - 1);
  assert.equal(await state(), "refunding");
  chain.mine();
  assert.equal(await state(), "refunded");
  assert.equal(await wallet().findDeposit(other), null);
});

test("an address that is paid after Quay evicted it is opened again", async (context) => {
  const { wallet, chain } = await node(context);
  const opened: unknown[] = [];
  context.mock.method(Rosters.prototype, "newest", async () => {});
  context.mock.method(Quay.prototype, "get", async () => opened[0] ?? null);
  context.mock.method(Quay.prototype, "submit", async (it: SignedRequest) =>
    opened.push(it.action),
  );
  await wallet().reopenPaid();
  assert.deepEqual(opened, []);
  chain.give([1e8], address);
  for (let round = 0; round < 2; round++) await wallet().reopenPaid();
  const owner = { account: keys.accountKey, roster: 0, refund_key: keys.refundKey };
  const open_address_with = { ...owner, fast: false, fee_cap_percent: 10 };
  assert.deepEqual(opened, [{ bridge: { open_address_with } }]);
});
