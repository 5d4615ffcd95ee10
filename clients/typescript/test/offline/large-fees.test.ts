import assert from "node:assert/strict";
import { test } from "node:test";
import { Bridge, Keys, LargeFeeError } from "../../src/index.ts";
import { vectors } from "../vectors.ts";

test("a deposit that would lose over a twentieth is made only once that is accepted", async () => {
  const bridge = new Bridge({ ...vectors.parameters, quay_urls: [], keelchain_url: "" });
  const wallet = bridge.wallet(Keys.fromMnemonic(vectors.keys.mnemonic));
  let fee = 5_000;
  bridge.quoteDeposit = async (amount) => ({ amount, fee, minted: amount - fee }) as any;
  wallet.depositAddress = async () => "address";
  wallet.pay = async () => "paid";
  assert.equal(await wallet.deposit(100_000), "paid");
  fee += 1;
  const isShown = (error: unknown) =>
    error instanceof LargeFeeError && error.quote.minted === 94_999;
  await assert.rejects(wallet.deposit(100_000), isShown);
  assert.equal(await wallet.deposit(100_000, { acceptsLargeFee: true }), "paid");
});
