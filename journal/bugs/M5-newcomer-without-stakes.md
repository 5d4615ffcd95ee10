# M5: One operator with no stake outputs blocks the fourth replacement of a sequencer

Component: operator
Status: fixed
Tests: `m5_so_it_does_beside_one_that_has_none_once_withdrawals_have_paid_for_the_lots`

## How it showed

In an independent review, a small lot was still under an old seal after two weeks of payouts, and the next replacement was refused.

## Cause

While such an operator sits no migration is planned, so none fails, and the lot never counted as stuck. Operators pass over a small lot unless it is stuck.

## Fix

Quay records when each sequencer was replaced. A lot that is still under the earlier seal 1,008 blocks later is stuck, as one that holds up a leaver already was.

## Cost

A height in each row of `tree_rosters`: a change of the state's format.

## Review

An independent review read the rule, and found no fault: a later replacement doesn't restart an earlier seal's week.
