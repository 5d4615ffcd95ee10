// What a deposit address commits to, as in crates/protocol/tx-graph/src/terms.rs.

import { formatCoins } from "./amounts.ts";
import { FerryError } from "./errors.ts";
import { byte, join, raw32, type Reader } from "./quay/codec.ts";
import type { DepositQuote, FeeCapPercent, Hex } from "./types.ts";

const FEE_CAPS: FeeCapPercent[] = [1, 10, 50];
const STANDARD_FEE_CAP = 10;
/** No Sweep charges a deposit more than this, whatever its cap. */
const SWEEP_FEE_MAX = 100_000_000;
/** A wallet asks again before paying a fee of more than this share of a deposit. */
const LARGE_FEE_PERCENT = 5;
/** In place of the refund key, this says that the key and both choices follow. */
const CHOICES_FOLLOW = "ff".repeat(32);

/** Each combination has an address of its own, so a payer's choice can't be changed afterwards. */
export interface DepositChoices {
  /** Lets a lender advance the deposit, for a fee. */
  fast?: boolean;
  /** The most of the deposit that its Sweep may cost: 10 if left out. It waits while fees are higher. */
  feeCapPercent?: FeeCapPercent;
}

export interface DepositTerms extends DepositChoices {
  accountKey: Hex;
  refundKey: Hex;
}

/** Every combination, the standard one first. */
export const ALL_CHOICES: Required<DepositChoices>[] = FEE_CAPS.flatMap((feeCapPercent) =>
  [false, true].map((fast) => ({ fast, feeCapPercent })),
).sort((a, b) => Number(isStandard(b)) - Number(isStandard(a)));

export function withDefaults(choices: DepositChoices): Required<DepositChoices> {
  const { fast = false, feeCapPercent = STANDARD_FEE_CAP } = choices;
  if (FEE_CAPS.includes(feeCapPercent)) return { fast: fast === true, feeCapPercent };
  throw new FerryError("the fee cap must be 1, 10 or 50 percent");
}

export function isStandard(choices: DepositChoices): boolean {
  const { fast, feeCapPercent } = withDefaults(choices);
  return !fast && feeCapPercent === STANDARD_FEE_CAP;
}

export function encodeChoices(choices: DepositChoices): Uint8Array {
  const { fast, feeCapPercent } = withDefaults(choices);
  return join(byte(Number(fast)), byte(feeCapPercent));
}

export function encodeTerms(terms: DepositTerms): Uint8Array {
  const [account, key] = [raw32(terms.accountKey), raw32(terms.refundKey)];
  if (isStandard(terms)) return join(account, key);
  return join(account, raw32(CHOICES_FOLLOW), key, encodeChoices(terms));
}

export function decodeTerms(from: Reader): Required<DepositTerms> {
  const [accountKey, key] = [from.raw32(), from.raw32()];
  if (key !== CHOICES_FOLLOW) return { accountKey, refundKey: key, ...withDefaults({}) };
  const [refundKey, fast] = [from.raw32(), from.byte() === 1];
  return { accountKey, refundKey, fast, feeCapPercent: from.byte() as FeeCapPercent };
}

/** The most that a Sweep may charge a deposit of `amount`. */
export function sweepFeeMax(amount: number, choices: DepositChoices): number {
  const share = (BigInt(amount) * BigInt(withDefaults(choices).feeCapPercent)) / 100n;
  return Math.min(Number(share), SWEEP_FEE_MAX);
}

/** Whether a person should be asked again before paying the quoted fee. */
export function isFeeLarge({ amount, fee }: Pick<DepositQuote, "amount" | "fee">): boolean {
  return fee * 100 > amount * LARGE_FEE_PERCENT;
}

/** Nothing was sent. Show `quote` to a person, and call again with `acceptsLargeFee` if they agree. */
export class LargeFeeError extends FerryError {
  override name = "LargeFeeError";

  constructor(readonly quote: DepositQuote) {
    super(
      `only about ${formatCoins(quote.minted)} of ${formatCoins(quote.amount)} coins would arrive, ` +
        "since Keelchain's fees are high; pass acceptsLargeFee to deposit anyway",
    );
  }
}
