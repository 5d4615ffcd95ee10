// The two transactions that a user makes: a plain payment, and a Refund. Each is signed here, or
// by an outside wallet as a PSBT (BIP 174 and 371).

import { base64, hex } from "@scure/base";
import { SigHash, TaprootControlBlock, Transaction } from "@scure/btc-signer";
import { tapLeafHash } from "@scure/btc-signer/payment.js";
import type { TransactionInputUpdate } from "@scure/btc-signer/psbt.js";
import { equalBytes } from "@scure/btc-signer/utils.js";
import { formatCoins } from "../amounts.ts";
import { FerryError } from "../errors.ts";
import type { Keys } from "../keys.ts";
import type { Hex } from "../types.ts";
import { type DepositOutput, scriptOf, TAPSCRIPT } from "./scripts.ts";

/** The least that a taproot output may hold. */
const DUST = 330;
/** As a fee rate, which is in units for 1,000 vbytes. */
export const UNIT_FOR_EACH_VBYTE = 1000;
const REPLACEABLE = 0xfffffffd;
const BLANK_SIGNATURE = new Uint8Array(64);

export interface Coin {
  txid: Hex;
  vout: number;
  value: number;
}

interface Output {
  script: Uint8Array;
  value: number;
}

/** Coins that are all spent in one way: by the user's key alone, or by a deposit's refund leaf. */
interface Spending {
  coins: Coin[];
  script: Uint8Array;
  sequence: number;
  deposit?: DepositOutput;
}

/** A transaction that lacks only its signatures. */
export interface Draft {
  from: Spending;
  outputs: Output[];
}

/** A transaction for an outside wallet to sign. */
export interface Unsigned {
  /** In base64. */
  psbt: string;
  txid: Hex;
}

function unsigned({ from: { coins, script, sequence }, outputs }: Draft): Transaction {
  const transaction = new Transaction({ allowUnknownInputs: true });
  for (const { txid, vout, value } of coins) {
    const witnessUtxo = { script, amount: BigInt(value) };
    transaction.addInput({ txid: hex.decode(txid), index: vout, sequence, witnessUtxo });
  }
  outputs.forEach(({ script, value }) => transaction.addOutput({ script, amount: BigInt(value) }));
  return transaction;
}

function build(draft: Draft, sign: (sighash: Uint8Array) => Uint8Array): Transaction {
  const [transaction, { coins, script, deposit }] = [unsigned(draft), draft.from];
  const [scripts, values] = [coins.map(() => script), coins.map((coin) => BigInt(coin.value))];
  const leaf = deposit?.refundLeaf;
  const sighashes = coins.map((_, index) =>
    transaction.preimageWitnessV1(index, scripts, SigHash.DEFAULT, values, undefined, leaf),
  );
  const path = deposit ? [deposit.refundLeaf, deposit.controlBlock] : [];
  sighashes.forEach((sighash, index) => {
    transaction.updateInput(index, { finalScriptWitness: [sign(sighash), ...path] }, true);
  });
  return transaction;
}

export function txidOf(draft: Draft): Hex {
  return unsigned(draft).id;
}

export function signed(keys: Keys, draft: Draft): Transaction {
  return build(draft, (it) => (draft.from.deposit ? keys.signRefund(it) : keys.signPayment(it)));
}

/** The signer finds its key and its change by their BIP 32 path. */
export function exported(keys: Keys, draft: Draft): Unsigned {
  const [transaction, { deposit }] = [unsigned(draft), draft.from];
  const [key, ownScript] = [hex.decode(keys.refundKey), scriptOf(keys.address)];
  type Derivation = [Uint8Array, { hashes: Uint8Array[]; der: Keys["origin"] }];
  const derivation = (...hashes: Uint8Array[]): Derivation[] => [
    [key, { hashes, der: keys.origin }],
  ];
  const own = { tapInternalKey: key, tapBip32Derivation: derivation() };
  const byLeaf = ({
    refundLeaf,
    controlBlock,
    merkleRoot,
  }: DepositOutput): TransactionInputUpdate => {
    const block = TaprootControlBlock.decode(controlBlock);
    return {
      tapInternalKey: block.internalKey,
      tapMerkleRoot: merkleRoot,
      tapLeafScript: [[block, Uint8Array.of(...refundLeaf, TAPSCRIPT)]],
      tapBip32Derivation: derivation(tapLeafHash(refundLeaf)),
    };
  };
  draft.from.coins.forEach((_, at) => transaction.updateInput(at, deposit ? byLeaf(deposit) : own));
  draft.outputs.forEach(({ script }, at) => {
    if (equalBytes(script, ownScript)) transaction.updateOutput(at, own);
  });
  return { psbt: base64.encode(transaction.toPSBT()), txid: transaction.id };
}

/** The transaction in a signed PSBT. Signers that finalize it and signers that don't both do. */
export function finalized(psbt: string | Uint8Array): Transaction {
  try {
    const bytes = typeof psbt === "string" ? base64.decode(psbt.replace(/\s/g, "")) : psbt;
    const transaction = Transaction.fromPSBT(bytes, { allowUnknownInputs: true });
    for (let at = 0; at < transaction.inputsLength; at++) {
      if (!transaction.getInput(at).finalScriptWitness) transaction.finalizeIdx(at);
    }
    return transaction;
  } catch (error) {
    throw new FerryError("that is not a PSBT in which every input is signed", { cause: error });
  }
}

/** `feeRate` is in units for 1,000 vbytes. */
function feeAt(feeRate: number, from: Spending, outputs: Output[]): number {
  return Math.ceil((build({ from, outputs }, () => BLANK_SIGNATURE).vsize * feeRate) / 1000);
}

function total(items: { value: number }[]): number {
  return items.reduce((sum, item) => sum + item.value, 0);
}

/** What a draft leaves to the miner. */
export function feeOf({ from, outputs }: Draft): number {
  return total(from.coins) - total(outputs);
}

/** Pays `output` first and any change second, from `first` and then the largest of `coins`. */
export function payment(
  keys: Keys,
  coins: Coin[],
  output: Output,
  feeRate: number,
  first?: Coin,
): Draft {
  const script = scriptOf(keys.address);
  const from: Spending = { coins: [], script, sequence: REPLACEABLE };
  const others = coins.filter((it) => it !== first).sort((one, other) => other.value - one.value);
  for (const coin of first ? [first, ...others] : others) {
    from.coins.push(coin);
    const spare = total(from.coins) - output.value;
    if (spare <= 0 || spare < feeAt(feeRate, from, [output])) continue;
    const value = spare - feeAt(feeRate, from, [output, { script, value: 0 }]);
    return { from, outputs: value >= DUST ? [output, { script, value }] : [output] };
  }
  throw new FerryError(
    `the wallet has ${formatCoins(total(coins))} confirmed on Keelchain, ` +
      `too little for ${formatCoins(output.value)} and the fee`,
  );
}

/** The most that a {@link payment} from `coins` can pay to `to`. */
export function paymentMax(keys: Keys, coins: Coin[], to: Uint8Array, feeRate: number): number {
  if (coins.length === 0) return 0;
  const from = { coins, script: scriptOf(keys.address), sequence: REPLACEABLE };
  return Math.max(0, total(coins) - feeAt(feeRate, from, [{ script: to, value: 0 }]));
}

/** Takes a deposit back to the user's own address. Keelchain takes it once `blocks` have passed. */
export function refund(
  keys: Keys,
  { coin, output, blocks }: { coin: Coin; output: DepositOutput; blocks: number },
  feeRate: number,
): Draft {
  const from = { coins: [coin], script: output.script, sequence: blocks, deposit: output };
  const to = { script: scriptOf(keys.address), value: 0 };
  to.value = coin.value - feeAt(feeRate, from, [to]);
  if (to.value < DUST) throw new FerryError("the deposit is too small to pay its own fee just now");
  return { from, outputs: [to] };
}
