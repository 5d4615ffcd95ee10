# N920: A cheat's splits keep a small withdrawal beside one that nobody can afford

Status: open
Tests: `a_cheat_that_splits_first_cant_keep_a_small_withdrawal_beside_a_large_one` (expected to fail)

## How it shows

Honest operators have 20 coins each, and withdrawals of 0.6, 30 and 94 wait. In each block a cheat is first to ask, and splits the batch of the 94 with `most` at 31.
After 12 blocks the 0.6 is unpaid. The requests are free. No coin is lost.

## Cause

A split takes from other late batches too, so it can make the same batch again and again: here the 0.6 with the 30. Nobody may split a new batch, or pay a part of it, before the next block.
When a split could only divide its own batch, each made that smaller. With `OTHERS_MAX` at 0, this cheat fails and the 0.6 is paid.

The cheat must win the race to split in every block. How often it would on real nodes was not measured.

## What to try

Approve a partial Payout of a split's batch at once, and have operators offer one. That changes a rule of the state.

An operator's own conduct is no cure. A partial Payout is allowed only from the moment that the cheat may split again, so it runs the same race. Only an offer stops further splits, and a poor operator could make one only with coins that don't exist.

By reading, the earlier rule had a narrower form of this: a cheat could split one smaller withdrawal off the batch in each block, for as long as the batch had any.
