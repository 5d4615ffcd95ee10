// Storage that earlier releases wrote: see stored/README.md.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { accountOf, Bridge, Keys } from "../../src/index.ts";
import { memoryStorage } from "../../src/storage.ts";
import { node, shop } from "../keelchain.ts";

function stored(name: string, release = "bb0feab3") {
  const archive = fileURLToPath(
    new URL(`../../../../../stored/${release}.tar.xz`, import.meta.url),
  );
  return JSON.parse(
    execFileSync("tar", ["-xJOf", archive, `./carol/${name}.json`], { encoding: "utf8" }),
  );
}

test("a Keelchain payment that the first release stored is still watched", async (context) => {
  const [storage, items] = [memoryStorage(), Object.entries<string>(stored("storage"))];
  for (const [key, value] of items) storage.setItem(key, value);
  const payments = JSON.parse(items.find(([key]) => key.includes("/unburied/"))![1]);
  // This node has none of them.
  const { keelchain_url } = (await node(context)).bridge().published;
  const bridge = new Bridge({ ...stored("network"), quay_urls: [], keelchain_url }, { storage });
  context.mock.method(bridge.quay, "refresh", async () => {});
  context.mock.method(bridge.quay, "get", async () => null);
  const wallet = bridge.wallet(Keys.fromMnemonic(stored("keys").mnemonics[0]));
  const signed = (all: { transaction: string }[]) => all.map((it) => it.transaction);
  assert.deepEqual(signed(await wallet.dropped()), signed(payments));
  await assert.rejects(wallet.pay(shop, 1_000), { name: "DroppedError" });
});

test("a payment that b1c5baa3 left unanswered is sent again, and not made anew even with a key", async (context) => {
  const storage = memoryStorage();
  for (const [key, value] of Object.entries<string>(stored("storage", "b1c5baa3")))
    storage.setItem(key, value);
  const bridge = new Bridge(
    { ...stored("network", "b1c5baa3"), quay_urls: [], index_urls: [], keelchain_url: "" },
    { storage },
  );
  context.mock.method(bridge.quay, "read", async () => ({ get: () => null, header: {} }));
  const submit = context.mock.method(bridge.quay, "submit", async () => ({}));
  for (const words of stored("keys", "b1c5baa3").mnemonics) {
    const wallet = bridge.wallet(Keys.fromMnemonic(words));
    const [request] = wallet.unanswered;
    assert.ok(request && "transfer" in request.action);
    const { to, amount, memo } = request.action.transfer;
    for (const key of [undefined, "invoice"]) {
      await assert.rejects(wallet.send(accountOf(to, bridge.network), amount, memo, { key }), {
        name: "UnansweredError",
      });
    }
    await wallet.resume();
    assert.deepEqual([submit.mock.calls.at(-1)!.arguments, wallet.pending], [[request], []]);
  }
});
