// What each input of a taproot transaction signs (BIP 341 and 342).
//
// The library's `preimageWitnessV1` encodes every input again for each one, which takes half a minute
// for the largest payment. Here the part that inputs share is hashed once. A test compares the two.

import { schnorr } from "@noble/curves/secp256k1.js";
import { numberToBytesLE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { RawTx, type SigHash, type Transaction } from "@scure/btc-signer";
import { tapLeafHash } from "@scure/btc-signer/payment.js";
import { RawOutput, VarBytes } from "@scure/btc-signer/script.js";

const [BY_KEY, BY_LEAF] = [0, 2];
const KEY_VERSION = 0;
const NO_CODE_SEPARATOR = 0xffffffff;

/** The two types of signature that cover the whole transaction. */
type WholeType = typeof SigHash.DEFAULT | typeof SigHash.ALL;

/** With no `leaf`, the input is spent by its key. */
type Sighash = (input: number, type: WholeType, leaf?: Uint8Array) => Uint8Array;

const uint32 = (value: number) => numberToBytesLE(value, 4);
const hashOfAll = (parts: Uint8Array[]) => sha256(concatBytes(...parts));

/** `spent` has the output that each input spends. */
export function sighashOf(
  transaction: Transaction,
  spent: { script: Uint8Array; amount: bigint }[],
): Sighash {
  const { version, lockTime, inputs, outputs } = RawTx.decode(transaction.unsignedTx);
  const shared = concatBytes(
    uint32(version >>> 0),
    uint32(lockTime),
    hashOfAll(inputs.map(({ txid, index }) => concatBytes(txid.toReversed(), uint32(index)))),
    hashOfAll(spent.map(({ amount }) => numberToBytesLE(amount, 8))),
    hashOfAll(spent.map(({ script }) => VarBytes.encode(script))),
    hashOfAll(inputs.map(({ sequence }) => uint32(sequence))),
    hashOfAll(outputs.map((output) => RawOutput.encode(output))),
  );
  return (input, type, leaf) =>
    schnorr.utils.taggedHash(
      "TapSighash",
      Uint8Array.of(0, type),
      shared,
      Uint8Array.of(leaf ? BY_LEAF : BY_KEY),
      uint32(input),
      ...(leaf ? [tapLeafHash(leaf), Uint8Array.of(KEY_VERSION), uint32(NO_CODE_SEPARATOR)] : []),
    );
}
