// Requests that wait, expire, or were saved before requests had an expiry.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Bridge,
  ExpiredError,
  MayHaveLandedError,
  parseCoins,
  RejectedError,
  type SignedRequest,
} from "../../src/index.ts";
import { memoryStorage } from "../../src/storage.ts";
import { bridge, depositor, published, stranger, strangersAccount } from "../devnet.ts";

const DAY_S = 86_400;
const { wallet } = await depositor(parseCoins("1"));
const transfer = (to: string, amount = 1_000) => ({ transfer: { to, amount, memo: "" } });

test("a request that waits for approval lands behind thousands of others", async () => {
  const [payee, other] = [stranger(), stranger()];
  const expiry = bridge.quay.usualExpiry() + 29 * DAY_S;
  const pay = (to: string, nonce: number) => wallet.sign(transfer(to), nonce, expiry);
  const held = pay(payee.accountKey, 1);
  for (let first = 0; first < 2_200; first += 100) {
    const nonces = Array.from({ length: 100 }, (_, nth) => 2 * (first + nth));
    await Promise.all(nonces.map((nonce) => bridge.quay.submit(pay(other.accountKey, nonce))));
  }
  await wallet.submit(held);
  assert.equal(await bridge.wallet(payee).balance(), 1_000);
});

test("a rejected request is proven dead at its expiry, and stays dead", async () => {
  const soon = Math.ceil((await bridge.quay.refresh()).time_ms / 1000) + 3;
  const request = wallet.sign(transfer(stranger().accountKey, parseCoins("5")), undefined, soon);
  await assert.rejects(bridge.quay.submit(request));
  await assert.rejects(bridge.quay.settle(request), ExpiredError);
  await assert.rejects(wallet.submit(request), ExpiredError);
});

test("an expiry that is too far ahead, or in milliseconds, is refused", async () => {
  const [action, late] = [transfer(stranger().accountKey), bridge.quay.usualExpiry() + 31 * DAY_S];
  await assert.rejects(bridge.quay.submit(wallet.sign(action, undefined, late)), RejectedError);
  assert.throws(() => wallet.sign(action, undefined, Date.now()), /whole seconds/);
});

/** A wallet whose storage holds this payment as unanswered, in the form that had no expiry. */
function reopened({ expiry_s: _expiry, ...request }: SignedRequest) {
  const storage = memoryStorage();
  const key = `ferrybridge/${published.network.id}/pending/${request.account}`;
  storage.setItem(key, JSON.stringify([{ ...request, salt: 7 }]));
  return new Bridge(published, { storage }).wallet(wallet.keys);
}

test("a saved payment with no expiry is made once, whether or not it had landed", async () => {
  const [unpaid, paid] = [stranger(), stranger()];
  const first = reopened(wallet.sign(transfer(unpaid.accountKey)));
  assert.ok((await first.resume())[0] instanceof ExpiredError);
  await first.send(bridge.wallet(unpaid).account, 1_000);

  const landed = wallet.sign(transfer(paid.accountKey));
  await wallet.submit(landed);
  const second = reopened(landed);
  assert.ok((await second.resume())[0] instanceof MayHaveLandedError);
  await assert.rejects(second.send(bridge.wallet(paid).account, 1_000), MayHaveLandedError);
  await second.send(strangersAccount(), 1);

  await bridge.quay.refresh();
  const balances = await Promise.all([unpaid, paid].map((it) => bridge.wallet(it).balance()));
  assert.deepEqual(balances, [1_000, 1_000]);
});
