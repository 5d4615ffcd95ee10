# N222: Wallets promise a lender for a deposit that none will take

Component: wallet
Status: fixed
Tests: `a_fast_deposit_is_spendable_after_one_block_at_the_quoted_fee_and_is_credited_once`, `a fast deposit that no lender would take is given the standard wait`

## How it showed

An independent review suspected it. Since [V7](V7-junk-advances.md) no lender advances under about 0.0083 coin, but both wallets said that such a deposit arrives after one block.

## Cause

They didn't compare the lender's fee with Quay's.

## Fix

Where the lender's is less, they give the standard wait. `deposit --quote --json` has `too_small`.

## Cost

None.

## Review

An independent tester read the fix and found no fault. It did not run this case.
