// The transactions that a user makes: a plain payment, a Refund, and a swap's. Each is signed here,
// and the first two also by an outside wallet as a PSBT (BIP 174 and 371).

import { base64, hex } from "@scure/base";
import { RawTx, SigHash, TaprootControlBlock, Transaction } from "@scure/btc-signer";
import { tapLeafHash } from "@scure/btc-signer/payment.js";
import type { TransactionInput } from "@scure/btc-signer/psbt.js";
import { sha256x2 } from "@scure/btc-signer/utils.js";
import { FerryError } from "../errors.ts";
import type { Keys } from "../keys.ts";
import { mapPaced } from "../pacing.ts";
import type { Hex } from "../types.ts";
import { BULK_INPUTS_MIN, type StartWorker } from "./bulk.ts";
import { type Entry, FIRST } from "./keychain.ts";
import { psbtOf } from "./psbts.ts";
import { type DepositOutput, scriptOf, TAPSCRIPT } from "./scripts.ts";
import { sighashOf } from "./sighash.ts";

/** Rounded up, as a transaction's size is. */
const KEY_INPUT_VBYTES = 58;
/** As many as fit in the 100,000 vbytes that nodes relay. */
export const INPUTS_MAX = 1_700;
export const REPLACEABLE = 0xfffffffd;
const BLANK_SIGNATURE = new Uint8Array(64);
const BLANK_COIN = { txid: "11".repeat(32), value: 21e14 };

export interface Coin {
  txid: Hex;
  vout: number;
  value: number;
  /** Whose coin it is, where a draft spends those of several addresses. */
  script?: Hex;
}

export function outpointOf({ txid, vout }: { txid: Hex; vout: number }): string {
  return `${txid}:${vout}`;
}

export interface Output {
  script: Uint8Array;
  value: number;
}

/** Coins that are all spent in one way: by the user's keys alone, or by a leaf with the first key. */
interface Spending {
  coins: Coin[];
  /** That of each coin that names none. */
  script: Uint8Array;
  sequence: number;
  deposit?: DepositOutput;
  /** A swap's claim, with its `secret`, or its refund. */
  leaf?: { script: Uint8Array; controlBlock: Uint8Array; secret?: Uint8Array };
}

function leafOf({ deposit, leaf }: Spending): Spending["leaf"] {
  return deposit ? { script: deposit.refundLeaf, controlBlock: deposit.controlBlock } : leaf;
}

/** A transaction that lacks only its signatures. */
export interface Draft {
  from: Spending;
  outputs: Output[];
  /** A height long past. It gives a payment that equals an earlier one a txid of its own. */
  lockTime?: number;
}

/** A transaction for an outside wallet to sign. */
export interface Unsigned {
  /** In base64. */
  psbt: string;
  txid: Hex;
}

function spentBy({ coins, script }: Spending) {
  return coins.map((coin) => ({
    script: coin.script ? hex.decode(coin.script) : script,
    amount: BigInt(coin.value),
  }));
}

function encoded({ from, outputs, lockTime = 0 }: Draft, witnesses?: Uint8Array[][]): Uint8Array {
  const inputs = from.coins.map(({ txid, vout }) => ({
    txid: hex.decode(txid),
    index: vout,
    sequence: from.sequence,
    finalScriptSig: new Uint8Array(),
  }));
  const paid = outputs.map(({ script, value }) => ({ script, amount: BigInt(value) }));
  const whole = { version: 2, lockTime, inputs, outputs: paid, witnesses, segwitFlag: !!witnesses };
  return RawTx.encode(whole);
}

/** It goes by way of bytes, since the library's `addInput` looks at every earlier input. */
function build(draft: Draft, witnesses?: Uint8Array[][]): Transaction {
  const allowed = { allowUnknownInputs: true, allowUnknownOutputs: true };
  return Transaction.fromRaw(encoded(draft, witnesses), allowed);
}

function withSignatures(draft: Draft, signatureOf: (input: number) => Uint8Array): Transaction {
  const leaf = leafOf(draft.from);
  const [secret, path] = [
    leaf?.secret ? [leaf.secret] : [],
    leaf ? [leaf.script, leaf.controlBlock] : [],
  ];
  return build(
    draft,
    draft.from.coins.map((_, at) => [...secret, signatureOf(at), ...path]),
  );
}

export function txidOf(draft: Draft): Hex {
  return hex.encode(sha256x2(encoded(draft)).reverse());
}

export async function signed(keys: Keys, draft: Draft, start?: StartWorker): Promise<Transaction> {
  const [{ coins }, leaf] = [draft.from, leafOf(draft.from)];
  const spent = spentBy(draft.from);
  const signHere = () => {
    const sighash = sighashOf(build(draft), spent);
    return mapPaced(coins, (_, at) => {
      const message = sighash(at, SigHash.DEFAULT, leaf?.script);
      return leaf ? keys.signRefund(message) : keys.signPayment(message, spent[at]!.script);
    });
  };
  const isBulk = !leaf && coins.length >= BULK_INPUTS_MIN;
  const fromWorker = isBulk && (await keys.signPayments(encoded(draft), spent, start));
  const signatures = fromWorker || (await signHere());
  return withSignatures(draft, (at) => signatures[at]!);
}

/** The signer finds its keys and its change by their BIP 32 paths. */
export function exported({ keychain }: Keys, draft: Draft): Unsigned {
  const { deposit } = draft.from;
  const derivation = ({ key, origin }: Entry, ...hashes: Uint8Array[]) =>
    [[key, { hashes, der: origin }]] as TransactionInput["tapBip32Derivation"];
  const byKey = (script: Uint8Array) => {
    const place = keychain.placeOf(hex.encode(script));
    const entry = place && keychain.entryAt(place);
    return entry ? { tapInternalKey: entry.key, tapBip32Derivation: derivation(entry) } : {};
  };
  const byLeaf = ({ refundLeaf, controlBlock, merkleRoot }: DepositOutput): TransactionInput => {
    const block = TaprootControlBlock.decode(controlBlock);
    return {
      tapInternalKey: block.internalKey,
      tapMerkleRoot: merkleRoot,
      tapLeafScript: [[block, Uint8Array.of(...refundLeaf, TAPSCRIPT)]],
      tapBip32Derivation: derivation(keychain.entryAt(FIRST), tapLeafHash(refundLeaf)),
    };
  };
  const fieldsOf = deposit ? () => byLeaf(deposit) : byKey;
  const outputs = draft.outputs.map(({ script }) => byKey(script));
  const psbt = psbtOf(encoded(draft), { spent: spentBy(draft.from), fieldsOf }, outputs);
  return { psbt: base64.encode(psbt), txid: txidOf(draft) };
}

/** `feeRate` is in units for 1,000 vbytes. */
export function feeAt(feeRate: number, draft: Draft): number {
  return feeByCoins(feeRate, draft)(draft.from.coins.length);
}

/** A draft's fee with any number of coins. Inputs are all of one size, so two samples give it. */
function feeByCoins(feeRate: number, { from, outputs }: Draft): (count: number) => number {
  const blank = (count: number) => {
    const coins = Array.from({ length: count }, (_, vout) => ({ ...BLANK_COIN, vout }));
    return withSignatures({ from: { ...from, coins }, outputs }, () => BLANK_SIGNATURE).weight;
  };
  const [one, two] = [blank(1), blank(2)];
  return (count) => {
    const longCount = count < 0xfd ? 0 : 8;
    const weight = one + (count - 1) * (two - one) + longCount;
    return Math.ceil((Math.ceil(weight / 4) * feeRate) / 1000);
  };
}

export function total(items: { value: number }[]): number {
  return items.reduce((sum, item) => sum + item.value, 0);
}

/** What a draft leaves to the miner. */
export function feeOf({ from, outputs }: Draft): number {
  return total(from.coins) - total(outputs);
}

/** The least that nodes relay to `script`: three units a vbyte for the output and for spending it. */
export function dustOf(script: Uint8Array): number {
  const isWitness = script[0] === 0 || script[0] === 0x51;
  return 3 * (9 + script.length + (isWitness ? 67 : 148));
}

/** What a payment may spend. */
export interface Funds {
  /** The payer's script that takes the change. */
  script: Uint8Array;
  /** It spends all of these, so as to conflict with earlier payments. */
  required: Coin[];
  others: Coin[];
  /** In units for 1,000 vbytes. */
  feeRate: number;
  /** What the unmined ancestors of the required coins lack of that rate. The payment pays it (CPFP). */
  ancestorsFee?: number;
}

/** What a draft from these funds must pay to be mined in the next block. */
export function feeOwed({ feeRate, ancestorsFee = 0 }: Funds, draft: Draft): number {
  return feeAt(feeRate, draft) + ancestorsFee;
}

/** The required coins, and then from the largest down those that are worth more than their fee. */
function worthSpending({ required, others, feeRate }: Funds): Coin[] {
  const taken = new Set(required.map(outpointOf));
  const rest = others
    .filter((it) => !taken.has(outpointOf(it)) && it.value > (KEY_INPUT_VBYTES * feeRate) / 1000)
    .sort((one, other) => other.value - one.value);
  return [...required, ...rest].slice(0, INPUTS_MAX);
}

/**
 * Pays `outputs` first and any change last, or is null if the coins are too few. Change never
 * makes the fee exceed `feeMax`.
 */
export function payment(funds: Funds, outputs: Output[], feeMax = Infinity): Draft | null {
  const { script, required, feeRate, ancestorsFee = 0 } = funds;
  const from: Spending = { coins: [], script, sequence: REPLACEABLE };
  const feeWith = (outputs: Output[]) => {
    const fee = feeByCoins(feeRate, { from, outputs });
    return () => Math.min(fee(from.coins.length) + ancestorsFee, feeMax);
  };
  const [feeWithChange, feeWithout] = [
    feeWith([...outputs, { script, value: 0 }]),
    feeWith(outputs),
  ];
  let spare = -total(outputs);
  for (const coin of worthSpending(funds)) {
    from.coins.push(coin);
    spare += coin.value;
    if (spare <= 0 || from.coins.length < required.length) continue;
    const value = spare - feeWithChange();
    if (value >= dustOf(script)) return { from, outputs: [...outputs, { script, value }] };
    if (outputs.length > 0 && spare >= feeWithout()) return { from, outputs };
  }
  return null;
}

/** The most that a {@link payment} can pay to `to`, if it also pays `others`. */
export function paymentMax(
  funds: Funds,
  to: Uint8Array,
  others: Output[] = [],
  feeMax = Infinity,
): number {
  const from = { coins: worthSpending(funds), script: funds.script, sequence: REPLACEABLE };
  if (from.coins.length === 0) return 0;
  const fee = feeOwed(funds, { from, outputs: [{ script: to, value: 0 }, ...others] });
  const most = total(from.coins) - total(others) - Math.min(fee, feeMax);
  return most < dustOf(to) ? 0 : most;
}

/** Takes a deposit back to the user's own address. Keelchain takes it once `blocks` have passed. */
export function refund(
  keys: Keys,
  { coin, output, blocks }: { coin: Coin; output: DepositOutput; blocks: number },
  feeRate: number,
): Draft {
  const from = { coins: [coin], script: output.script, sequence: blocks, deposit: output };
  const to = { script: scriptOf(keys.address), value: 0 };
  to.value = coin.value - feeAt(feeRate, { from, outputs: [to] });
  if (to.value < dustOf(to.script))
    throw new FerryError("the deposit is too small to pay its own fee just now");
  return { from, outputs: [to] };
}
