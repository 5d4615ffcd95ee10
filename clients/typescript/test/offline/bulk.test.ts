import assert from "node:assert/strict";
import { test } from "node:test";
import { schnorr } from "@noble/curves/secp256k1.js";
import { SigHash, Transaction } from "@scure/btc-signer";
import { scriptOf } from "../../src/index.ts";
import { BULK_INPUTS_MIN, inBulk } from "../../src/keelchain/bulk.ts";
import { finalized } from "../../src/keelchain/psbts.ts";
import { sighashOf } from "../../src/keelchain/sighash.ts";
import { exported, INPUTS_MAX, signed } from "../../src/keelchain/transactions.ts";
import { keys, shop } from "../keelchain.ts";

const script = scriptOf(keys.address);

function paymentFrom(length: number) {
  const coins = Array.from({ length }, (_, vout) => ({
    txid: "12".repeat(32),
    vout,
    value: 2 ** 33 + vout,
  }));
  const outputs = [{ script: scriptOf(shop), value: length * 2 ** 33 }];
  const draft = { from: { coins, script, sequence: 0xfffffffd }, outputs, lockTime: 3 };
  return { draft, spent: coins.map((it) => ({ script, amount: BigInt(it.value) })) };
}

const signatureOf = (it: Transaction, at: number) => it.getInput(at).finalScriptWitness![0]!;

function checkInJavaScript(transaction: Transaction, inputs: number[]): void {
  const sighash = sighashOf(transaction, paymentFrom(transaction.inputsLength).spent);
  for (const at of inputs)
    assert(
      schnorr.verify(signatureOf(transaction, at), sighash(at, SigHash.DEFAULT), script.slice(2)),
    );
}

test("the worker signs the largest payment, and the other library agrees", async (context) => {
  const handlers = process.listenerCount("uncaughtException");
  const here = context.mock.method(keys, "signPayment");
  checkInJavaScript(await signed(keys, paymentFrom(INPUTS_MAX).draft), [0, 1, 256, INPUTS_MAX - 1]);
  assert.equal(here.mock.callCount(), 0);
  assert.equal(process.listenerCount("uncaughtException"), handlers);
});

test("a large payment is signed though its worker can't start, or can't load", async () => {
  const forbidden = () => assert.fail("no worker may start");
  const unloaded = () =>
    ({
      postMessage(this: { onerror(): void }) {
        this.onerror();
      },
      terminate() {},
    }) as unknown as Worker;
  for (const start of [forbidden, unloaded]) {
    const transaction = await signed(keys, paymentFrom(BULK_INPUTS_MIN).draft, start);
    checkInJavaScript(transaction, [0, BULK_INPUTS_MIN - 1]);
  }
});

test("the worker takes only signatures of the whole transaction and its true amounts", async () => {
  const { draft, spent } = paymentFrom(2);
  const psbtWith = (type: number, amounts = spent.map((it) => it.amount)) => {
    const psbt = Transaction.fromPSBT(Buffer.from(exported(keys, draft).psbt, "base64"));
    spent.forEach((_, at) => {
      const signature = keys.signPayment(
        psbt.preimageWitnessV1(at, [script, script], type, amounts),
      );
      psbt.updateInput(
        at,
        { tapKeySig: type ? Uint8Array.of(...signature, type) : signature },
        true,
      );
    });
    return psbt.toPSBT();
  };
  const check = (given: Uint8Array) => inBulk({ name: "finalize", given });
  for (const psbt of [psbtWith(SigHash.DEFAULT), psbtWith(SigHash.ALL)]) {
    const { transaction, fee } = await finalized(psbt);
    assert.deepEqual(await check(psbt), { whole: transaction.toBytes(true, true), fee });
  }
  const lesser = [psbtWith(SigHash.NONE), psbtWith(SigHash.ALL_ANYONECANPAY)];
  for (const psbt of [...lesser, psbtWith(SigHash.DEFAULT, [1n, 2n])])
    assert.equal(await check(psbt), false);
});
