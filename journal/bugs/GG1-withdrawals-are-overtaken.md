# GG1: Withdrawals miss their 2 hours while younger ones are paid

Component: Operator
Status: fixed
Tests: `an_operator_that_comes_by_coins_pays_the_urgent_batches_whoever_they_were_dealt_to`, `a_batch_that_is_dealt_to_operators_with_no_coins_is_not_passed_over`, `operators_that_are_short_of_coins_are_given_no_more_than_they_pay_in_time`, `a_late_withdrawal_is_overtaken_only_by_a_younger_one_as_large_that_was_paid_by_its_deadline`

## How it showed

In `scenarios/overtaken.toml` nothing fails, and users ask for a little more than operators' coins can pay. An independent test found 11 withdrawals late, and 8 of them never paid. While one waited, 29 younger ones were paid.

## Cause

There were two. Operators paid their own share of the whole queue first, so a batch whose share fell to operators with no coins lost every block, whatever its age. And Quay let the queue grow to 93 batches, which is 14 blocks' worth there.

## Fix

Operators pay the nearest deadlines first, and Quay admits less once they are short of coins. Neither is enough alone: see [Deadlines first](../deadlines-first.md). The audit counts `withdrawals_overtaken`.
