// Storage that the first release wrote: see stored/README.md.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Bridge, Keys } from "../../src/index.ts";
import { memoryStorage } from "../../src/storage.ts";
import { node, shop } from "../keelchain.ts";

const ARCHIVE = fileURLToPath(new URL("../../../../../stored/bb0feab3.tar.xz", import.meta.url));
const stored = (name: string) =>
  JSON.parse(execFileSync("tar", ["-xJOf", ARCHIVE, `./carol/${name}.json`], { encoding: "utf8" }));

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
