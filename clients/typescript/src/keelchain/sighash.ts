// What each input of a taproot transaction signs (BIP 341 and 342).

import type { SigHash, Transaction } from "@scure/btc-signer";

/** The two types of signature that cover the whole transaction. */
type WholeType = typeof SigHash.DEFAULT | typeof SigHash.ALL;

/** With no `leaf`, the input is spent by its key. */
type Sighash = (input: number, type: WholeType, leaf?: Uint8Array) => Uint8Array;

/** The output that an input spends. */
export interface Spent {
  script: Uint8Array;
  amount: bigint;
}

export function sighashOf(transaction: Transaction, spent: Spent[]): Sighash {
  const [scripts, amounts] = [spent.map((it) => it.script), spent.map((it) => it.amount)];
  return (input, type, leaf) =>
    transaction.preimageWitnessV1(input, scripts, type, amounts, undefined, leaf);
}
