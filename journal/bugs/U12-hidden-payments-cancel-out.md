# U12: An indexer can hide two payments that cancel out

Component: wallet service
Status: fixed
Tests: `the_only_indexer_cannot_hide_two_payments_that_cancel_out`, `the_only_indexer_cannot_replace_two_payments_or_make_up_two_changes`, `counts_agree_with_lists_that_merge_split_or_leave_out_a_payment`, and in TypeScript "no other true transfer can stand in for a hidden payment"

## How it showed

The reference admitted it, and that a payment can be passed off as an adjustment.

## Cause

Quay proves a balance, and not how many changes led to it.

## Fix

Each account's row [counts its payments](../payment-counts.md), and a list is taken only if it proves that many. The counts cover no block from before rules 5, or from before the account was last deleted. For those, one honest indexer is still needed, and the limits say so.

## What was tried

A hidden debit has spent a nonce, so we first refused any list that left a nonce unexplained. That stopped the test's liar. A second liar listed an adjustment of 100 units and a fee of 100 in place of the two payments. Its list explained the nonce, and was taken, so the refusal was undone.

That list also has the right number of changes, so we concluded that no count could be a cure, and that it takes a running hash. That was wrong: a count of only the changes that have proofs is enough.
