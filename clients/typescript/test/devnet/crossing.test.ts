import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import {
  Bridge,
  decryptWords,
  Keys,
  parseCoins,
  RefusedError,
  RejectedError,
} from "../../src/index.ts";
import {
  bridge,
  depositor,
  depositTooLittle,
  published,
  stranger,
  strangersAccount,
  until,
  user,
} from "../devnet.ts";

test("coins go in, change hands and come out, at the prices quoted", async () => {
  const [{ wallet }, shop] = [await user(parseCoins("3")), bridge.wallet(stranger())];
  const quote = await bridge.quoteDeposit(parseCoins("2"));
  const outpoint = await wallet.deposit(quote.amount);
  const states = new Set<string>();
  for await (const { item } of wallet.updates(AbortSignal.timeout(180_000))) {
    if (states.add(item.state).has("minted")) break;
  }
  const { minted } = (await bridge.deposit(outpoint))!;
  assert.equal(await wallet.balance(), minted);
  assert.ok(minted! < quote.amount && quote.amount - minted! <= 20 * quote.fee);

  await wallet.send(shop.account, parseCoins("1"));
  const { amount, fee, total } = await bridge.quoteWithdrawal(parseCoins("0.5"), shop.keys.address);
  const withdrawing = { address: shop.keys.address, amount, feeMax: fee };
  await assert.rejects(shop.withdraw({ ...withdrawing, feeMax: fee - 1 }), RejectedError);
  const [id] = await shop.withdraw(withdrawing);
  assert.equal(await shop.balance(), parseCoins("1") - total);
  await until("the payout", async () => (await bridge.withdrawal(id!))?.state === "paid");
  assert.equal(await shop.keelchainBalance(), amount);
  assert.equal(await bridge.withdrawal(id! + 1_000_000), null);
});

test("history comes in pages, and a request that is sent again lands once", async () => {
  const { wallet } = await depositor(parseCoins("1"));
  const withdrawing = { address: wallet.keys.address, amount: 50_000, feeMax: 100_000 };
  const requests = Array.from({ length: 5 }, () => wallet.signWithdrawal(withdrawing));
  const twice = await Promise.all([...requests, ...requests].map((it) => wallet.submit(it)));
  const ids = [...new Set(twice.map((it) => it.number!))].sort((one, other) => other - one);
  assert.equal(ids.length, 5);

  const pages = [await wallet.withdrawals({ limit: 2 })];
  for (let cursor; (cursor = pages.at(-1)!.next_cursor);) {
    pages.push(await wallet.withdrawals({ limit: 2, cursor }));
  }
  const listed = pages.map((page) => page.items.map((item) => item.id));
  assert.deepEqual(listed, [ids.slice(0, 2), ids.slice(2, 4), ids.slice(4)]);
  assert.deepEqual(wallet.pending, []);

  const most = Math.floor((await wallet.balance()) * 0.9);
  const rivals = await Promise.allSettled([1, 2].map(() => wallet.send(strangersAccount(), most)));
  const errors = rivals.flatMap((it) => (it.status === "rejected" ? [it.reason] : []));
  assert.equal(errors.length, 1);
  assert.ok(errors[0] instanceof RefusedError || errors[0] instanceof RejectedError, errors[0]);
});

test("the mnemonic restores the same wallet in the command line", async (context) => {
  const { wallet, mnemonic } = await user(parseCoins("1"));
  const folder = mkdtempSync(`${tmpdir()}/wallet`);
  context.after(() => rmSync(folder, { recursive: true }));
  const passphrase = "seven herons on a quay";
  writeFileSync(`${folder}/passphrase`, passphrase);
  const ferry = (...words: string[]) =>
    execFileSync("ferry", ["wallet", ...words, "--wallet", `${folder}/it.json`], {
      input: mnemonic,
      env: { ...process.env, FERRY_PASSPHRASE_FILE: `${folder}/passphrase` },
      encoding: "utf8",
    });
  assert.match(ferry("restore"), new RegExp(wallet.account));
  assert.match(ferry("deposit"), new RegExp(await wallet.depositAddress()));
  const { encrypted_mnemonic } = JSON.parse(readFileSync(`${folder}/it.json`, "utf8"));
  assert.equal(await decryptWords(encrypted_mnemonic, passphrase), mnemonic);
});

test("a deposit too small to mint is refunded by a client that knows no Quay node", async () => {
  const { wallet, mnemonic } = await user(parseCoins("1"));
  await assert.rejects(wallet.deposit(50_000), RejectedError);
  const outpoint = await depositTooLittle(wallet);
  const alone = new Bridge({ ...published, quay_urls: [] }).wallet(Keys.fromMnemonic(mnemonic));
  assert.deepEqual(
    (await alone.payments()).map((it) => it.outpoint),
    [outpoint],
  );
  assert.deepEqual(await alone.refund(), []);

  await until("the timeout", async () => (await alone.payments())[0]?.refundable);
  const before = await alone.keelchainBalance();
  const refunds = await alone.refund();
  const ended = await until("the Refund", async () => {
    const deposit = await bridge.deposit(outpoint);
    return deposit?.state === "refunded" ? deposit : null;
  });
  assert.deepEqual(refunds, [{ outpoint, txid: ended.txid }]);
  assert.ok((await alone.keelchainBalance()) > before + 45_000);
});

test("a page on another origin may call the API", async () => {
  const headers = { origin: "http://example.test", "access-control-request-method": "POST" };
  const url = `${published.quay_urls[0]}/v1/requests`;
  const preflight = await fetch(url, { method: "OPTIONS", headers });
  assert.equal(preflight.headers.get("access-control-allow-origin"), "*");
});
