// Locks, requests that pay many, and accounts with several owners, beside the command line.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import {
  Bridge,
  cosign,
  hashOfSecret,
  keyOf,
  KeyUsedError,
  newSecret,
  parseCoins,
  type Proposal,
  RejectedError,
  taggedAddressOf,
  type TransferItem,
} from "../../src/index.ts";
import { bridge, depositor, published, stranger, strangersAccount, until } from "../devnet.ts";

const folder = mkdtempSync(join(tmpdir(), "ferry-locks-"));
after(() => rmSync(folder, { recursive: true }));
const ferry = (...words: string[]) =>
  JSON.parse(execFileSync("ferry", ["wallet", "--json", "--yes", ...words], { encoding: "utf8" }));

const { wallet: alice } = await depositor(parseCoins("0.1"));
const amount = parseCoins("0.001");
const inSeconds = (seconds: number) => ({ time_s: Math.ceil(Date.now() / 1_000) + seconds });

async function paymentsTo(account: string): Promise<TransferItem[]> {
  await bridge.quay.refresh();
  const payments = [];
  for await (const payment of bridge.history.payments(account)) payments.push(payment);
  return payments;
}

test("a lock is unlocked, declined or returns, and its payee's payments prove it", async () => {
  const [shop, secret] = [bridge.wallet(stranger()), newSecret()];
  const terms = { to: taggedAddressOf(shop.account, 7n), amount, hash: hashOfSecret(secret) };
  const brief = await alice.lock({ ...terms, until: inSeconds(20) });
  const { id } = await alice.lock({ ...terms, until: inSeconds(600) }, { key: "order 7" });
  const copy = new Bridge(published).wallet(alice.keys);
  assert.equal((await copy.lock({ ...terms, until: inSeconds(900) }, { key: "order 7" })).id, id);
  const lock = await bridge.locks.get(id);
  assert.deepEqual([lock?.state, lock?.to, lock?.memo], ["open", shop.account, "tag:7"]);
  await assert.rejects(bridge.locks.unlock(id, newSecret()), /not the lock's hash/);
  for (const _ of [1, 2]) assert.equal((await bridge.locks.unlock(id, secret)).secret, secret);
  assert.equal(ferry("lock", "show", id).secret, secret);

  const until_ = { keelchain_height: (await bridge.keelchain.height()) + 1_000 };
  const unwanted = await alice.lock({ ...terms, until: until_ });
  await shop.decline(unwanted.id);
  assert.equal((await bridge.locks.get(unwanted.id))?.state, "declined");
  await until("the return", async () => (await bridge.locks.get(brief.id))?.state === "returned");
  await assert.rejects(bridge.locks.unlock(brief.id, secret), /has returned/);

  const paid = (await paymentsTo(shop.account)).map((it) => [it.leg, it.key, it.amount, it.memo]);
  assert.deepEqual(paid, [["unlock", id, amount, "tag:7"]]);
  const back = (await paymentsTo(alice.account)).map(({ leg, key }) => [leg, key]);
  assert.deepEqual(back.sort(), [unwanted, brief].map((it) => ["return", it.id]).sort());
  const { items } = await bridge.history.page("account", shop.account, { kind: ["lock"] });
  const states = items.map((item) => item.kind === "lock" && item.state);
  assert.deepEqual(states, ["declined", "unlocked", "returned"]);
});

test("one request pays a thousand, all or none, once", async () => {
  const [first, rest] = [strangersAccount(), strangersAccount()];
  const payments = Array.from({ length: 1_000 }, (_, nth) => ({
    to: nth < 2 ? first : rest,
    amount: 10,
    memo: "March",
  }));
  const tooMuch = [...payments.slice(1), { to: first, amount: parseCoins("1") }];
  await assert.rejects(alice.sendMany(tooMuch), RejectedError);
  const { id } = await alice.sendMany(payments, { key: "March" });
  assert.equal((await alice.sendMany(payments, { key: "March" })).id, id);
  await assert.rejects(alice.sendMany(payments.slice(1), { key: "March" }), KeyUsedError);
  const paid = (await paymentsTo(first)).map((it) => [it.leg, it.key, it.from, it.memo]);
  assert.deepEqual(paid, Array(2).fill(["payment", id, alice.account, "March"]));
  assert.equal((await paymentsTo(rest)).length, 998);
});

test("owners set a policy and cosign, here and on the command line", async () => {
  const [firm, partner, payee] = [bridge.wallet(stranger()), stranger(), strangersAccount()];
  await alice.send(firm.account, amount);
  const hot_key = {
    key: stranger().publicKey,
    daily_limit: 5,
    payees: [{ account: keyOf(payee, bridge.network) }, { script: `0014${"ab".repeat(20)}` }],
  };
  const outsider = keyOf(ferry("key").key, bridge.network);
  const policy = { threshold: 2, owners: [firm.keys.publicKey, partner.publicKey, outsider] };
  await firm.setPolicy({ ...policy, hot_key });
  assert.deepEqual(await bridge.policies.get(firm.account), { ...policy, hot_key });
  await assert.rejects(firm.send(strangersAccount(), 1), /policy/);

  const transfer = { to: keyOf(payee, bridge.network), amount: 1_000 };
  const proposal = cosign(partner, await bridge.policies.propose(firm.account, { transfer }));
  await assert.rejects(bridge.policies.submit(proposal), /signatures of 1 .* needs 2/);
  const file = join(folder, "proposal.json");
  writeFileSync(file, JSON.stringify(proposal));
  ferry("sign", file);
  const signed: Proposal = JSON.parse(readFileSync(file, "utf8"));
  const { id } = await bridge.policies.submit(signed);
  assert.equal((await bridge.policies.submit(signed)).id, id);
  assert.equal(await bridge.balance(payee), 1_000);

  // Bringing a replaced key back needs the nonce that Quay derives from the policy in force.
  const signers = [firm.keys, partner];
  for (const owners of [policy.owners.slice(0, 2), policy.owners]) {
    const change = await bridge.policies.propose(firm.account, {
      set_policy: { ...policy, owners },
    });
    await bridge.policies.submit(cosign(signers[0]!, change), cosign(signers[1]!, change));
    assert.deepEqual((await bridge.policies.get(firm.account)).owners, owners);
  }
});
