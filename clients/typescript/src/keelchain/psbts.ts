// Writing what an outside wallet is to sign, and reading what it has signed (BIP 174, 370 and 371).

import { schnorr } from "@noble/curves/secp256k1.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { SigHash, Transaction } from "@scure/btc-signer";
import {
  PSBTInputCoder,
  PSBTOutputCoder,
  type TransactionInput,
  type TransactionOutput,
} from "@scure/btc-signer/psbt.js";
import { VarBytes } from "@scure/btc-signer/script.js";
import { FerryError } from "../errors.ts";
import { mapPaced } from "../pacing.ts";
import { sighashOf } from "./sighash.ts";

const MAGIC = "70736274ff";
const [UNSIGNED_TRANSACTION_KEY, END_OF_MAP] = ["0100", "00"];
const UNITS_A_VBYTE_MAX = 25_000;
const NOT_SIGNED =
  "that is not a PSBT in which every input is signed, with a good signature of it all";
/** Some finalizers leave a part of an input's taproot fields behind, which no longer fit its script. */
const OPTIONS = { allowUnknownInputs: true, allowUnknownOutputs: true, disableScriptCheck: true };

/** A PSBT of version 0. The library's encoder of a whole one is slow once it has many inputs. */
export function psbtOf(
  unsigned: Uint8Array,
  inputs: TransactionInput[],
  outputs: TransactionOutput[],
): Uint8Array {
  return concatBytes(
    hex.decode(MAGIC + UNSIGNED_TRANSACTION_KEY),
    VarBytes.encode(unsigned),
    hex.decode(END_OF_MAP),
    ...inputs.map((it) => PSBTInputCoder.encode(it as Parameters<typeof PSBTInputCoder.encode>[0])),
    ...outputs.map((it) =>
      PSBTOutputCoder.encode(it as Parameters<typeof PSBTOutputCoder.encode>[0]),
    ),
  );
}

/**
 * The transaction in a signed PSBT, finalized or not: a file's bytes, or text in base64 or
 * hexadecimal. Each signature is checked, and must cover the whole transaction.
 */
export async function finalized(psbt: string | Uint8Array): Promise<Transaction> {
  const transaction = orRefused("that is not in the format of a PSBT", () =>
    Transaction.fromPSBT(bytesOf(psbt), OPTIONS),
  );
  const inputs = Array.from({ length: transaction.inputsLength }, (_, at) =>
    transaction.getInput(at),
  );
  const spent = inputs.flatMap((input) => input.witnessUtxo ?? []);
  if (spent.length < inputs.length || transaction.fee < 0n)
    throw new FerryError("that PSBT's fee is unknown: it lacks the coins that pay for its outputs");
  const sighash = sighashOf(transaction, spent);
  await mapPaced(inputs, (input, at) =>
    orRefused(NOT_SIGNED, () => {
      if (!input.finalScriptWitness) transaction.finalizeIdx(at);
      const [signature, leaf] = transaction.getInput(at).finalScriptWitness!;
      const message = sighash(at, signature!.length === 64 ? SigHash.DEFAULT : SigHash.ALL, leaf);
      // A refund leaf begins by pushing its key, and an output ends with its own.
      const key = leaf ? leaf.slice(1, 33) : spent[at]!.script.slice(2);
      if (!schnorr.verify(signature!.slice(0, 64), message, key)) throw new Error("it is false");
    }),
  );
  if (transaction.fee > UNITS_A_VBYTE_MAX * transaction.vsize)
    throw new FerryError(`that PSBT's fee is over ${UNITS_A_VBYTE_MAX} units a vbyte`);
  return transaction;
}

function bytesOf(psbt: string | Uint8Array): Uint8Array {
  if (typeof psbt !== "string")
    return hex.encode(psbt.slice(0, 5)) === MAGIC ? psbt : bytesOf(new TextDecoder().decode(psbt));
  const text = psbt.replace(/\s/g, "");
  return text.toLowerCase().startsWith(MAGIC) ? hex.decode(text) : base64.decode(text);
}

function orRefused<T>(why: string, work: () => T): T {
  try {
    return work();
  } catch (cause) {
    throw new FerryError(why, { cause });
  }
}
