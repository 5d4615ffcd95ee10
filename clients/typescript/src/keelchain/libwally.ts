// The signing worker's jobs. Nothing is freed, as a worker ends with its job. No other thread may
// import this: loading libwally adds a handler of uncaught errors that ends a Node process.

import * as library from "wallycore";
import type { Spent } from "./sighash.ts";

/** The library's own types leave its constants out. */
const wally = library as typeof library & Record<Constant, number>;
type Constant =
  | ("EC_FLAG_SCHNORR" | "WALLY_NO_CODESEPARATOR" | "WALLY_SIGTYPE_SW_V1")
  | ("BIP32_FLAG_KEY_PUBLIC" | "BIP32_FLAG_SKIP_HASH")
  | ("WALLY_SIGHASH_ALL" | "WALLY_SIGHASH_DEFAULT")
  | ("WALLY_PSBT_PARSE_FLAG_STRICT" | "WALLY_TX_FLAG_USE_WITNESS");

/** The hashes that all of a transaction's inputs share are fewer than this. */
const SHARED_HASHES_MAX = 16;

/** The BIP 86 output keys of the first `count` children of each extended public key. */
export function derive({ parents, count }: { parents: string[]; count: number }): Uint8Array[] {
  const flags = wally.BIP32_FLAG_KEY_PUBLIC | wally.BIP32_FLAG_SKIP_HASH;
  return parents
    .map((text) => wally.bip32_key_from_base58(text))
    .flatMap((parent) =>
      Array.from({ length: count }, (_, index) => {
        const key = wally.bip32_key_get_pub_key(wally.bip32_key_from_parent(parent, index, flags));
        return Uint8Array.from(wally.ec_public_key_bip341_tweak(key, null, 0).subarray(1));
      }),
    );
}

/** A key spend's signature for each input. */
export function sign(given: {
  unsigned: Uint8Array;
  spent: Spent[];
  secrets: Uint8Array[];
}): Uint8Array[] {
  const sighash = sighashOf(wally.tx_from_bytes(given.unsigned, 0), given.spent);
  return given.spent.map((coin, at) => {
    const message = sighash(at, wally.WALLY_SIGHASH_DEFAULT);
    const noise = crypto.getRandomValues(new Uint8Array(32));
    const signature = wally.ec_sig_from_bytes_aux(
      given.secrets[at]!,
      message,
      noise,
      wally.EC_FLAG_SCHNORR,
    );
    // BIP 340 advises this: a signature that a fault has spoilt can give the key away.
    if (!isGood(signature, message, coin)) throw new Error("a new signature is false");
    return signature;
  });
}

/**
 * The transaction in a PSBT of key spends, and its fee. It is false if a signature is not a good one
 * of the whole transaction, and it throws on any other kind of PSBT.
 */
export function finalize(bytes: Uint8Array): { whole: Uint8Array; fee: bigint } | false {
  const psbt = wally.psbt_from_bytes(bytes, wally.WALLY_PSBT_PARSE_FLAG_STRICT);
  const spent = Array.from({ length: wally.psbt_get_num_inputs(psbt) }, (_, at) => {
    const coin = wally.psbt_get_input_witness_utxo(psbt, at);
    return { script: wally.tx_output_get_script(coin), amount: wally.tx_output_get_satoshi(coin) };
  });
  wally.psbt_finalize(psbt, 0);
  const transaction = wally.psbt_extract(psbt, 0);
  const sighash = sighashOf(transaction, spent);
  for (const [at, coin] of spent.entries()) {
    if (wally.tx_get_input_witness_num_items(transaction, at) !== 1)
      throw new Error("it is no key spend");
    const signature = wally.tx_get_input_witness(transaction, at, 0);
    const type = signature.length === 64 ? wally.WALLY_SIGHASH_DEFAULT : wally.WALLY_SIGHASH_ALL;
    if (!isGood(signature, sighash(at, type), coin)) return false;
  }
  const paid = wally.tx_get_total_output_satoshi(transaction);
  const fee = spent.reduce((sum, it) => sum + it.amount, -paid);
  return { whole: wally.tx_to_bytes(transaction, wally.WALLY_TX_FLAG_USE_WITNESS), fee };
}

function sighashOf(transaction: library.Ref_wally_tx, spent: Spent[]) {
  const scripts = mapOf(spent.map((it) => it.script));
  const amounts = mapOf(spent.map((it) => littleEndian(it.amount)));
  const cache = wally.map_init(SHARED_HASHES_MAX, null);
  const [assets, leaf, keyVersion, annex, genesis] = [null, null, 0, null, null];
  return (input: number, type: number) =>
    wally.tx_get_input_signature_hash(
      ...([transaction, input, scripts, assets, amounts, leaf, keyVersion] as const),
      ...([wally.WALLY_NO_CODESEPARATOR, annex, genesis, type, wally.WALLY_SIGTYPE_SW_V1] as const),
      cache,
    );
}

function isGood(signature: Uint8Array, message: Uint8Array, { script }: Spent): boolean {
  try {
    wally.ec_sig_verify(script.slice(2), message, wally.EC_FLAG_SCHNORR, signature.slice(0, 64));
    return true;
  } catch {
    return false;
  }
}

function mapOf(values: Uint8Array[]): library.Ref_wally_map {
  const map = wally.map_init(values.length, null);
  values.forEach((value, at) => wally.map_add_integer(map, at, value));
  return map;
}

function littleEndian(amount: bigint): Uint8Array {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, amount, true);
  return bytes;
}
