import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { strangersAccount, until } from "../devnet.ts";
import { all, ferry, PAYEE, startService } from "../service.ts";

test("the client of the wallet service does all that the service offers", async (t) => {
  const { service, url, wallet, folder, stop } = await startService();
  t.after(stop);

  const { components } = await (await fetch(`${url}/openapi.json`)).json();
  const models = readFileSync("src/service/models.ts", "utf8");
  for (const [, name, body] of models.matchAll(/interface (\w+) \{([^}]*)\}/g)) {
    if (name === "CustomerAddresses") continue;
    const fields = Array.from(body!.matchAll(/^ {2}(\w+)/gm), ([, field]) => field);
    assert.deepEqual(fields.sort(), Object.keys(components.schemas[name!].properties).sort());
  }
  for (const [, name, body] of models.matchAll(/type (\w+) =([^;]*);/g)) {
    const values = Array.from(body!.matchAll(/"(\w+)"/g), ([, value]) => value);
    assert.deepEqual(values.sort(), components.schemas[name!].enum.sort());
  }

  const [key, order] = ["zoë/1?a=%2F#", { to: strangersAccount(), amount: 1_000 }];
  assert.equal(await service.payout(key), undefined);
  assert((await service.quote(order)).would_be_held);
  assert.equal((await service.pay(key, order)).state, "held");
  await assert.rejects(service.pay(key, { ...order, amount: 2 }), { code: "key_reused" });
  await service.pay("unwanted", { ...order, amount: 1e12 });
  assert.equal((await all(service.payouts("held"))).length, 2);
  const file = join(folder, "unsigned.json");
  writeFileSync(file, await service.unsigned(key));
  await ferry(...wallet, "sign", file);
  await service.cancel("unwanted");

  await assert.rejects(service.beginSwap("a", { direction: "out", amount: 1e6 }), /--maker/);

  const expiry_s = Math.floor(Date.now() / 1_000) + 600;
  const { invoice } = await service.createInvoice({ key: "order 1", amount: 1_000_000, expiry_s });
  const ann = await service.address("ann", { fast: true });
  await ferry("devnet", "faucet", (await service.invoiceLink(invoice.id)).address!, "0.02");
  await ferry("devnet", "faucet", ann.keelchain, "0.0005");
  const small = await until(
    "the deposit",
    async () => (await all(service.deposits({ reference: "ann" })))[0],
  );
  await assert.rejects(service.sendRefund(small.id, "psbt"), { code: "invalid" });
  const { deposit } = await service.refundDeposit(small.id, { to: PAYEE });
  assert(deposit.refund_txid);
  assert.equal((await service.deposit(small.id))?.refund_txid, deposit.refund_txid);

  const paid = await service.waitForInvoice(invoice.id);
  assert.deepEqual([paid.state, paid.received], ["overpaid", 2_000_000]);
  assert.deepEqual(await all(service.invoices({ state: "overpaid" })), [paid]);
  await service.refundInvoice(invoice.id, { to: PAYEE, amount: 1_000_000 });
  assert.equal((await service.reclaim(paid.refund_key)).reclaims, true);
  const ends = [key, "unwanted", paid.refund_key].map((key) => service.waitForPayout(key));
  assert.deepEqual(
    (await Promise.all(ends)).map(({ state }) => state),
    ["paid", "failed", "paid"],
  );

  const statement = await service.statement();
  assert.deepEqual(await all(service.follow(), 4), statement.entries);
  assert.equal((await service.status()).balance, statement.closing_balance);
  writeFileSync(file, JSON.stringify(statement));
  await ferry(...wallet, "verify", file);
});
