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
import { RawOutput, VarBytes } from "@scure/btc-signer/script.js";
import { FerryError } from "../errors.ts";
import { mapPaced } from "../pacing.ts";
import { BULK_PSBT_BYTES_MIN, inBulk, type StartWorker } from "./bulk.ts";
import { sighashOf, type Spent } from "./sighash.ts";

const MAGIC = "70736274ff";
const [UNSIGNED_TRANSACTION_KEY, WITNESS_UTXO_KEY, END_OF_MAP] = ["0100", "0101", "00"];
const UNITS_A_VBYTE_MAX = 25_000;
const NO_PSBT = "that is not in the format of a PSBT";
const NO_FEE = "that PSBT's fee is unknown: it lacks the coins that pay for its outputs";
const NOT_SIGNED =
  "that is not a PSBT in which every input is signed, with a good signature of it all";
/** Some finalizers leave a part of an input's taproot fields behind, which no longer fit its script. */
const OPTIONS = { allowUnknownInputs: true, allowUnknownOutputs: true, disableScriptCheck: true };

/** A PSBT of version 0, whose inputs' other fields follow from their scripts. The library is slow with many. */
export function psbtOf(
  unsigned: Uint8Array,
  { spent, fieldsOf }: { spent: Spent[]; fieldsOf: (script: Uint8Array) => TransactionInput },
  outputs: TransactionOutput[],
): Uint8Array {
  const scripts = new Map(spent.map(({ script }) => [hex.encode(script), script]));
  const encoded = (script: Uint8Array) =>
    PSBTInputCoder.encode(fieldsOf(script) as Parameters<typeof PSBTInputCoder.encode>[0]);
  const rests = new Map([...scripts].map(([name, script]) => [name, encoded(script)]));
  return concatBytes(
    hex.decode(MAGIC + UNSIGNED_TRANSACTION_KEY),
    VarBytes.encode(unsigned),
    hex.decode(END_OF_MAP),
    ...spent.flatMap((it) => [
      hex.decode(WITNESS_UTXO_KEY),
      VarBytes.encode(RawOutput.encode(it)),
      rests.get(hex.encode(it.script))!,
    ]),
    ...outputs.map((it) =>
      PSBTOutputCoder.encode(it as Parameters<typeof PSBTOutputCoder.encode>[0]),
    ),
  );
}

/**
 * The transaction in a signed PSBT, finalized or not: a file's bytes, or text in base64 or
 * hexadecimal. Each signature is checked, and must cover the whole transaction.
 */
export async function finalized(
  psbt: string | Uint8Array,
  start?: StartWorker,
): Promise<{ transaction: Transaction; fee: bigint }> {
  const given = orRefused(NO_PSBT, () => bytesOf(psbt));
  const isBulk = given.length >= BULK_PSBT_BYTES_MIN;
  const fromWorker = isBulk ? await inBulk({ name: "finalize", given }, start) : null;
  if (fromWorker === false) throw new FerryError(NOT_SIGNED);
  const { whole, fee } = fromWorker ?? (await finalizedHere(given));
  if (fee < 0n) throw new FerryError(NO_FEE);
  const transaction = Transaction.fromRaw(whole, OPTIONS);
  if (fee > UNITS_A_VBYTE_MAX * transaction.vsize)
    throw new FerryError(`that PSBT's fee is over ${UNITS_A_VBYTE_MAX} units a vbyte`);
  return { transaction, fee };
}

async function finalizedHere(psbt: Uint8Array): Promise<{ whole: Uint8Array; fee: bigint }> {
  const read = orRefused(NO_PSBT, () => Transaction.fromPSBT(psbt, OPTIONS));
  const inputs = Array.from({ length: read.inputsLength }, (_, at) => read.getInput(at));
  const spent = inputs.flatMap((input) => input.witnessUtxo ?? []);
  if (spent.length < inputs.length || read.fee < 0n) throw new FerryError(NO_FEE);
  const witnesses = await mapPaced(inputs, (input, at) => {
    if (!input.finalScriptWitness) orRefused(NOT_SIGNED, () => read.finalizeIdx(at));
    return read.getInput(at).finalScriptWitness ?? [];
  });
  const sighash = sighashOf(read, spent);
  await mapPaced(witnesses, ([signature, leaf], at) =>
    orRefused(NOT_SIGNED, () => {
      const message = sighash(at, signature!.length === 64 ? SigHash.DEFAULT : SigHash.ALL, leaf);
      // A refund leaf begins by pushing its key, and an output ends with its own.
      const key = leaf ? leaf.slice(1, 33) : spent[at]!.script.slice(2);
      if (!schnorr.verify(signature!.slice(0, 64), message, key)) throw new Error("it is false");
    }),
  );
  return { whole: read.toBytes(true, true), fee: read.fee };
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
