import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import { BadPayeeError, Bridge, Keys, parseCoins, RejectedError } from "../../src/index.ts";
import { addressOf } from "../../src/keelchain/scripts.ts";
import { bridge, depositor, published, stranger, until, user } from "../devnet.ts";

test("nothing is paid to the vault, nor less than the least deposit to a deposit address", async () => {
  const { wallet } = await depositor(parseCoins("0.5"));
  const [minted] = (await wallet.deposits()).items;
  const { outputs } = await bridge.keelchain.transaction(minted!.txid!);
  const vault = addressOf(outputs[0]!.script);
  const shop = await bridge.wallet(stranger()).depositAddress({ fast: true });
  const before = [await wallet.balance(), await wallet.keelchainBalance()];
  for (const [address, amount] of [
    [vault, 1_000_000],
    [shop, 50_000],
    [await wallet.depositAddress(), 50_000],
  ] as const) {
    await assert.rejects(wallet.pay(address, amount), BadPayeeError);
    await assert.rejects(wallet.paymentPsbt(address, amount), BadPayeeError);
    await assert.rejects(bridge.quoteWithdrawal(amount, address), RejectedError);
    for (const key of [undefined, hex.encode(outputs[0]!.script)])
      await assert.rejects(wallet.withdraw({ address, amount, feeMax: 1e6, key }), BadPayeeError);
  }
  assert.deepEqual([await wallet.balance(), await wallet.keelchainBalance()], before);
});

test("a deposit that its cap holds back says so, and its words alone refund it", async () => {
  const { wallet, mnemonic } = await user(parseCoins("1"));
  const choices = { fast: true, feeCapPercent: 1 } as const;
  await assert.rejects(wallet.deposit(100_000, choices), /wait for fees to fall/);
  const outpoint = await wallet.pay(await wallet.depositAddress(choices), 100_000);
  await until("the hold", async () => (await bridge.deposit(outpoint))?.state === "held");

  const alone = new Bridge({ ...published, quay_urls: [] }).wallet(Keys.fromMnemonic(mnemonic));
  await until("the timeout", async () => (await alone.payments())[0]?.refundable);
  await alone.refund();
  await until("the Refund", async () => (await bridge.deposit(outpoint))?.state === "refunded");
});
