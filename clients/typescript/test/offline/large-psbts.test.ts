import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import { Transaction } from "@scure/btc-signer";
import { node, shop, signedElsewhere } from "../keelchain.ts";

test("a PSBT of many coins is refused for one false signature, and sent without it", async (context) => {
  const coins = 40;
  const { wallet, chain } = await node(context, Array(coins).fill(1e6));
  const { psbt, txid } = await wallet().paymentPsbt(shop, await wallet().paymentMax(shop));
  const signed = signedElsewhere(psbt);
  const [first, last] = [0, coins - 1].map((at) =>
    hex.encode(Transaction.fromPSBT(signed).getInput(at).tapKeySig!),
  );
  const forged = hex.encode(signed).replace(last!, first!);
  await assert.rejects(wallet().broadcast(txid, forged), /every input is signed/);
  await wallet().broadcast(txid, signed);
  assert.deepEqual(
    chain.seen.map((it) => it.coins.length),
    [coins],
  );
});
