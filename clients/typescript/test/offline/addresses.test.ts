// Fresh receiving and change addresses, and finding their coins from the words alone.

import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import { Bridge, Keys, newMnemonic, scriptHexOf } from "../../src/index.ts";
import { ADDRESSES_A_CHAIN } from "../../src/keelchain/keychain.ts";
import { addressOf } from "../../src/keelchain/scripts.ts";
import { keys, node, shop } from "../keelchain.ts";

const addressAt = (chain: number, index: number) =>
  addressOf(hex.decode(keys.keychain.entryAt({ chain, index }).script));

test("no address is used twice, and an empty storage finds coins past any gap", async (context) => {
  const { chain, bridge, wallet } = await node(context, [3e8]);
  const used = [scriptHexOf(keys.address)];
  // Each is more than the usual gap limit of 20, and none of these addresses keeps a coin.
  for (let round = 0; round < 25; round++) {
    await wallet().pay(shop, 1e6);
    used.push(chain.mempool[0]!.outputs[1]!.script, scriptHexOf(await wallet().addresses.next()));
    chain.mine(8);
  }
  chain.give([2e8], addressAt(0, ADDRESSES_A_CHAIN - 2));
  const restored = new Bridge(bridge().published).wallet(keys);
  assert.equal(await restored.keelchainBalance(), await wallet().keelchainBalance());
  assert((await restored.keelchainBalance()) > 4.7e8);
  const outpoint = await restored.pay(shop, 4e8);
  const change = chain.mempool[0]!.outputs[1]!.script;
  used.push(change, scriptHexOf(await restored.addresses.next()));
  assert.equal(new Set(used).size, used.length);

  chain.estimate = { feerate: 0.001, blocks: 1 };
  const dearer = await restored.speedUp(outpoint.slice(0, 64));
  assert.equal(chain.mempool[0]!.outputs[1]!.script, change);
  await restored.giveUp({ txid: dearer.slice(0, 64) });
  assert.deepEqual(
    chain.mempool[0]!.outputs.map(({ script }) => script),
    [change],
  );
});

test("the second round skips addresses that hold coins or await an invoice's payment", async (context) => {
  const { chain, wallet } = await node(context, [3e8]);
  const user = wallet();
  const { address: awaited } = await user.invoices.request({ amount: 1e6 });
  assert.deepEqual([awaited, await user.addresses.current()], [addressAt(0, 1), addressAt(0, 2)]);
  chain.give([1e6], addressAt(0, 3));
  chain.give([1e6], addressAt(0, ADDRESSES_A_CHAIN - 1));
  const given = await Promise.all([1, 2].map(() => wallet().addresses.next()));
  assert.deepEqual(given, [addressAt(0, 4), addressAt(0, 5)]);
  assert.equal(await user.addresses.current(), addressAt(0, 2));
  chain.give([1e6], addressAt(0, 2));
  await user.keelchainBalance();
  assert.equal(await user.addresses.current(), addressAt(0, 6));
  assert(user.addresses.followed().length <= 16 && !user.addresses.areAllFollowed);
});

test("a broken cache is derived again, and a forged one doesn't take the change", async (context) => {
  const { chain, storage, bridge } = await node(context, []);
  const words = newMnemonic();
  const open = () => bridge().wallet(Keys.fromMnemonic(words));
  const own = open().keys;
  chain.give([1e8], own.address);
  await open().keelchainBalance();
  const name = `ferrybridge/keychain/${own.refundKey}/2`;
  const scripts: string[] = JSON.parse(storage.getItem(name)!);
  for (const damaged of ["[", "[]"]) {
    storage.setItem(name, damaged);
    assert.equal(await open().keelchainBalance(), 1e8);
  }
  storage.setItem(name, JSON.stringify(scripts.with(500, scriptHexOf(shop))));
  await open().pay(keys.address, 1e6);
  assert.equal(chain.mempool[0]!.outputs[1]!.script, scripts[500]);
});
