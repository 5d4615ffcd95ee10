# K26: A split puts a new withdrawal with one that can be reclaimed

Component: operator
Status: fixed
Tests: `a_split_puts_no_new_withdrawal_with_one_that_can_be_reclaimed`

## How it showed

An independent review had an operator split off a new withdrawal together with one of 18 blocks. The older one's reclaim would void both.

## Cause

Ordinary batches hold only withdrawals within 6 blocks of each other. A split had no such rule.

## Fix

Both use `last_peer`. A split passes over a withdrawal that would spread its part's ages further.

## Cost

A poor operator may need two splits where it needed one.

## Review

An independent review read the fix and found no way round it. The parts of a batch that is split by size come from one batch, so their ages are close too.
