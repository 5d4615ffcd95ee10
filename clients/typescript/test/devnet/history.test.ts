import assert from "node:assert/strict";
import { test } from "node:test";
import { parseCoins, ProofError, RejectedError, type TransferItem } from "../../src/index.ts";
import { bridge, depositor, strangersAccount, until } from "../devnet.ts";

test("a shop finds who paid it and for what, and proves it", async () => {
  const [{ wallet }, shop, { history }] = [
    await depositor(parseCoins("1")),
    strangersAccount(),
    bridge,
  ];
  const payments = async (cursor?: string) => {
    const all: TransferItem[] = [];
    for await (const payment of history.payments(shop, cursor)) all.push(payment);
    return all;
  };
  const sent = await wallet.send(shop, 1_000, "Rechnung Nº 7");
  await wallet.send(shop, 2_000);
  await assert.rejects(wallet.send(shop, 1, "x".repeat(257)), RejectedError);
  await until("the indexer", async () => (await payments()).length === 2);

  const [first, second] = (await payments()) as [TransferItem, TransferItem];
  assert.deepEqual(
    [first.from, first.amount, first.memo],
    [wallet.account, 1_000, "Rechnung Nº 7"],
  );
  assert.deepEqual(await payments(first.cursor), [second]);
  assert.equal(await history.prove(first), true);
  await assert.rejects(history.prove({ ...first, memo: "Rechnung Nº 8" }), ProofError);
  assert.deepEqual((await history.search(sent.id)).matches, [{ type: "request", id: sent.id }]);
  assert.match(await (await fetch(history.csvUrl(shop))).text(), /,1000,\d+,,Rechnung Nº 7,1000\n/);

  const [deposit] = (await history.page("account", wallet.account, { kind: ["deposit"] })).items;
  assert.equal(deposit?.timeline.at(-1)?.state, "minted");
  assert.ok(Math.abs(deposit.time_ms - Date.now()) < 600_000);
  assert.ok((await history.stats()).buckets.some((it) => it.transfers.count > 0));
});
