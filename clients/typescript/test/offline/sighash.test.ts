import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import { SigHash, Transaction } from "@scure/btc-signer";
import { sighashOf } from "../../src/keelchain/sighash.ts";
import { node, shop, signedElsewhere } from "../keelchain.ts";

const bytes = (length: number, first: number) => Uint8Array.from({ length }, (_, at) => first + at);

test("each input's sighash is the one that the library works out", () => {
  for (const count of [1, 2, 7]) {
    const options = {
      allowUnknownOutputs: true,
      version: 1 + (count % 2),
      lockTime: 1_000 * count,
    };
    const transaction = new Transaction(options);
    // A script's length takes three bytes from 253 up.
    const spent = Array.from({ length: count }, (_, at) => ({
      script: new Uint8Array(34 + 50 * at).fill(0x61),
      amount: 3n * 10n ** BigInt(2 * at + 2),
    }));
    spent.forEach(({ script }, at) => {
      transaction.addInput({ txid: bytes(32, at), index: 300 * at, sequence: 0xffffffff - at });
      transaction.addOutput({ script, amount: BigInt(at + 1) });
    });
    const [scripts, amounts] = [spent.map((it) => it.script), spent.map((it) => it.amount)];
    const sighash = sighashOf(transaction, spent);
    for (const at of spent.keys())
      for (const type of [SigHash.DEFAULT, SigHash.ALL])
        for (const leaf of [undefined, bytes(37, 5)])
          assert.deepEqual(
            sighash(at, type, leaf),
            transaction.preimageWitnessV1(at, scripts, type, amounts, undefined, leaf),
          );
  }
});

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
