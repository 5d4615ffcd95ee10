// Invoices between this client and the command line.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import {
  Bridge,
  InvoiceError,
  type InvoiceProof,
  parseCoins,
  ProofError,
  taggedAddressOf,
} from "../../src/index.ts";
import { bridge, depositor, published, stranger, until, user } from "../devnet.ts";

const folder = mkdtempSync(join(tmpdir(), "ferry-invoices-"));
after(() => rmSync(folder, { recursive: true }));
const ferry = (...words: string[]) =>
  JSON.parse(execFileSync("ferry", ["wallet", "--json", ...words], { encoding: "utf8" }));

const { wallet: alice } = await depositor(parseCoins("0.1"));
const shop = bridge.wallet(stranger());
const amount = parseCoins("0.001");

test("an invoice is paid once, and the command line and this client check each other's proofs", async () => {
  const brief = await shop.invoices.request({ amount, expiresInS: 1 });
  const { link, invoice } = await shop.invoices.request({ amount, label: "Café <b>" });
  await assert.rejects(bridge.invoices.prove(link), /nothing to prove/);
  await assert.rejects(alice.send(invoice.code, amount - 1), /for exactly 0.001 coins/);
  const copies = [alice, ...[1, 2].map(() => new Bridge(published).wallet(alice.keys))];
  const payments = await Promise.all(copies.map((copy) => copy.invoices.pay(link)));
  const ids = payments.map((payment) => payment.ledger === "Quay" && payment.id);
  assert.deepEqual(ids, Array(3).fill(ids[0]));
  await bridge.quay.refresh();
  assert.equal(await shop.balance(), amount);
  await assert.rejects(bridge.wallet(stranger()).invoices.pay(link), InvoiceError);
  const listed = await until("the indexer", async () => {
    return (await bridge.history.transfers(shop.account).catch(() => []))[0];
  });
  assert.deepEqual([listed.request, listed.memo], [ids[0], invoice.code]);

  const unwanted = await shop.invoices.request({ amount, quayOnly: true });
  assert.deepEqual(await shop.invoices.close(unwanted.link), { is: "closed" });
  await assert.rejects(alice.invoices.pay(unwanted.link), /closed by its payee/);
  await until("the expiry", async () => (await bridge.invoices.state(brief.link)).is === "expired");
  await assert.rejects(alice.invoices.pay(brief.link, { on: "Keelchain" }), /has expired/);
  const states = (await shop.invoices.list()).map(({ state }) => state.is);
  assert.deepEqual(states, ["closed", "paid", "expired"]);
  assert.deepEqual(
    (await alice.invoices.list()).map(({ label }) => label),
    ["Café <b>"],
  );

  for (const [nth, ended] of [unwanted.link, link, brief.link].entries()) {
    const [ours, theirs] = [join(folder, `ours-${nth}`), join(folder, `theirs-${nth}`)];
    writeFileSync(ours, JSON.stringify(await bridge.invoices.prove(ended)));
    assert.equal(ferry("invoice", "check", ours, ended).state, states[nth]);
    ferry("invoice", "prove", ended, theirs);
    const cutOff = new Bridge({ ...published, quay_urls: [] });
    const checking = { invoice: ended, offline: true };
    const { state } = await cutOff.invoices.check(readFileSync(theirs, "utf8"), checking);
    assert.equal(state.is, states[nth]);
  }

  const proof = await bridge.invoices.prove(link);
  const forgeries: ((forged: InvoiceProof) => unknown)[] = [
    (forged) => (forged.read.values[0]!.value = null),
    (forged) => (forged.invoice = brief.invoice.code),
    (forged) => (forged.read.head.header.time_ms += 1),
    (forged) => (forged.read.head.certificate.signatures.length = 1),
    (forged) => (forged.handovers = [forged.read.head]),
    (forged) => (forged.network = "00".repeat(32)),
    (forged) => Object.assign(forged, { read: 7 }),
  ];
  for (const forge of forgeries) {
    const forged = structuredClone(proof);
    forge(forged);
    await assert.rejects(bridge.invoices.check(forged), ProofError);
  }
  await assert.rejects(bridge.invoices.check(proof, { invoice: brief.link }), /another invoice/);
  await assert.rejects(bridge.invoices.check("<html>"), /not an invoice's proof/);
});

test("a link goes to Keelchain when Quay has too little, and is then paid on neither again", async () => {
  const { wallet: payer } = await user(parseCoins("0.01"));
  const { link, invoice } = await shop.invoices.request({ amount });
  const tries = await Promise.allSettled([payer.invoices.pay(link), payer.invoices.pay(link)]);
  assert.deepEqual(
    tries.map(({ status }) => status),
    ["fulfilled", "rejected"],
  );
  await until("the payment", async () => (await shop.keelchainBalance()) === amount);
  await alice.send(payer.account, 2 * amount);
  for (const again of [link, invoice.code])
    await assert.rejects(payer.invoices.pay(again), /paid that invoice on Keelchain/);
  assert.equal((await payer.invoices.list())[0]!.txid, (await payer.sent())[0]!.txid);
});

test("a tagged address is paid with its memo", async () => {
  const exchange = bridge.wallet(stranger());
  const tagged = taggedAddressOf(exchange.account, 2n ** 63n);
  await assert.rejects(alice.send(tagged, amount, "hello"), /takes no memo/);
  await alice.invoices.pay(tagged, { amount });
  const listed = await until("the indexer", async () => {
    return (await bridge.history.transfers(exchange.account).catch(() => []))[0];
  });
  assert.equal(listed.memo, `tag:${2n ** 63n}`);
});

test("bad terms are refused before anything is stored", async () => {
  const fresh = bridge.wallet(stranger());
  const bad = [
    ...[0, -1, 0.5, NaN, 21e14 + 1].map((amount) => ({ amount })),
    ...[0, 1.5, 365 * 86_400].map((expiresInS) => ({ amount, expiresInS })),
    ...["é".repeat(101), "a\nb", "\ud800"].map((label) => ({ amount, label })),
  ];
  for (const asking of bad) await assert.rejects(fresh.invoices.request(asking), /invoice|label/);
  assert.deepEqual(await fresh.invoices.list(), []);
});
