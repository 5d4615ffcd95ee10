# N920: A cheat's splits keep a small withdrawal beside one that nobody can afford

Component: operator
Status: fixed
Tests: `a_cheat_that_splits_first_cant_keep_a_small_withdrawal_beside_a_large_one`, `nor_can_one_that_splits_a_smaller_withdrawal_off_in_each_block`

## How it showed

It was found in checking [the change that caused it](../poor-operators.md), and was never released in this form.
Honest operators have 20 coins each, and withdrawals of 0.6, 30 and 94 wait. In each block a cheat is first to ask, and splits the batch of the 94 with `most` at 31.
After 12 blocks the 0.6 is unpaid. The requests are free. No coin is lost.

## Cause

Nobody could split a new batch, or pay a part of it, before the next block. So whoever won the race to split owned the block. A split that takes from other late batches can make the same batch again and again.

Undoing that change would have left a narrower form, which the second test plays: the cheat has small withdrawals of its own in the batch, and splits one off in each block.

## Fix

Quay approves a partial Payout of either of a split's batches at once. An operator offers one if no other has offered for the batch by the end of the grace that it gives a splitter.
Its offer also ends the splitting. A cheat that makes an offer of its own has ended the splitting too, and the part is paid in the next block.

A split's batch is backdated, and so looked like any that is 3 blocks old. It is now marked by `passes`, which meant nothing for it, so no row changes its layout.

Both tests were seen to fail without the fix. The first is the case that showed the bug.

## What it cost

A rule of the state changes. The rest of an honest split may now get a partial Payout, which is padded to full size, and keeps its batch from being split until it is buried.

## What was not built

| option | why not |
| --- | --- |
| Allow a part of any batch that is 3 blocks old | Parts would come before splits, and only a split lets the queue past a batch that nobody can afford |
| A split must halve what it takes from | From 250 coins to 20 is still four blocks, and the second test's cheat is untouched |
