// The two transactions that a user makes: a plain payment, and a Refund.

import { hex } from "@scure/base";
import { SigHash, Transaction } from "@scure/btc-signer";
import { formatCoins } from "../amounts.ts";
import { FerryError } from "../errors.ts";
import type { Keys } from "../keys.ts";
import type { Hex } from "../types.ts";
import { type DepositOutput, scriptOf } from "./scripts.ts";

/** The least that a taproot output may hold. */
const DUST = 330;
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

/** Coins that are all spent in one way. */
interface Spending {
  coins: Coin[];
  script: Uint8Array;
  sequence: number;
  leaf?: Uint8Array;
  witness(signature: Uint8Array): Uint8Array[];
}

function build(from: Spending, outputs: Output[], sign: (sighash: Uint8Array) => Uint8Array) {
  const { coins, script, sequence, leaf } = from;
  const transaction = new Transaction({ allowUnknownInputs: true });
  const values = coins.map((coin) => BigInt(coin.value));
  coins.forEach(({ txid, vout }, index) => {
    const witnessUtxo = { script, amount: values[index]! };
    transaction.addInput({ txid: hex.decode(txid), index: vout, sequence, witnessUtxo });
  });
  outputs.forEach(({ script, value }) => transaction.addOutput({ script, amount: BigInt(value) }));
  const scripts = coins.map(() => script);
  const sighashes = coins.map((_, index) =>
    transaction.preimageWitnessV1(index, scripts, SigHash.DEFAULT, values, undefined, leaf),
  );
  sighashes.forEach((sighash, index) => {
    transaction.updateInput(index, { finalScriptWitness: from.witness(sign(sighash)) }, true);
  });
  return transaction;
}

/** `feeRate` is in units for 1,000 vbytes. */
function feeOf(from: Spending, outputs: Output[], feeRate: number): number {
  return Math.ceil((build(from, outputs, () => BLANK_SIGNATURE).vsize * feeRate) / 1000);
}

/** Pays `output` first and any change second, from the fewest of `coins`, largest first. */
export function payment(keys: Keys, coins: Coin[], output: Output, feeRate: number): Transaction {
  const script = scriptOf(keys.address);
  const from: Spending = { coins: [], script, sequence: REPLACEABLE, witness: (it) => [it] };
  let held = 0;
  for (const coin of coins.toSorted((one, other) => other.value - one.value)) {
    from.coins.push(coin);
    held += coin.value;
    if (held <= output.value || held < output.value + feeOf(from, [output], feeRate)) continue;
    const value = held - output.value - feeOf(from, [output, { script, value: 0 }], feeRate);
    const outputs = value >= DUST ? [output, { script, value }] : [output];
    return build(from, outputs, (sighash) => keys.signPayment(sighash));
  }
  throw new FerryError(
    `the wallet has ${formatCoins(held)} confirmed on Keelchain, ` +
      `too little for ${formatCoins(output.value)} and the fee`,
  );
}

/** What a {@link payment} from `coins` leaves to the miner. It spends the largest first. */
export function feeOfPayment(made: Transaction, coins: Coin[]): number {
  const values = coins.map((coin) => coin.value).toSorted((one, other) => other - one);
  const paid = Array.from({ length: made.outputsLength }, (_, at) => made.getOutput(at).amount);
  const spent = values.slice(0, made.inputsLength).reduce((sum, value) => sum + value, 0);
  return paid.reduce((left, value) => left - Number(value), spent);
}

/** Takes a deposit back to the user's own address. Keelchain takes it once `blocks` have passed. */
export function refund(
  keys: Keys,
  deposit: { coin: Coin; output: DepositOutput; blocks: number },
  feeRate: number,
): Transaction {
  const { script, refundLeaf: leaf, controlBlock } = deposit.output;
  const witness = (signature: Uint8Array) => [signature, leaf, controlBlock];
  const from = { coins: [deposit.coin], script, sequence: deposit.blocks, leaf, witness };
  const to = { script: scriptOf(keys.address), value: 0 };
  to.value = deposit.coin.value - feeOf(from, [to], feeRate);
  if (to.value < DUST) throw new FerryError("the deposit is too small to pay its own fee just now");
  return build(from, [to], (sighash) => keys.signRefund(sighash));
}
