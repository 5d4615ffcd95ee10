# K14: A later deposit can take the stake outputs that an earlier one waits for, which may leave that one to its Refund

Component: rules
Status: fixed
Tests: `seed_100212_a_later_deposit_takes_no_stake_outputs_that_an_earlier_one_waits_for`, `nor_does_a_later_deposit_make_it_start_its_wait_again`, `a_burst_keeps_its_turn_while_another_waits_too`, `with_the_veto_off_no_burst_waits_though_no_operator_has_stake_outputs`

## How it showed

The first reviews listed it, from the project's own documents and journal.
In [one simulated seed](../new-seeds.md#some-that-still-fail), at the tests' timeout of 48 blocks. It still failed with the fix of [V1](V1-spoiled-plans.md).

## Cause

A stake target doesn't record which deposit asked for it, so a deposit that loses its share starts its 18 blocks again.

## The first fix

The present stake target shows how many lots were held back earlier in the queue. A pool now waits too if it would leave the oldest target that covers those unable to (`would_put_off_others`).

## Cost

While a burst waits, later deposits have only the reserve, which is twice the recent traffic. Beyond that they wait until the burst is planned, and then for 18 blocks of their own if an operator is short.

The queue goes by the block that holds a deposit. So an older deposit whose address is opened late still goes first, as it is nearer to its Refund.

## Review

An independent tester ran this on real processes with one operator down, and found the fix incomplete. Once a second pool is held back, the rule guards only the target that covers both, so a third deposit can still use up the first's. A burst then waited 32 and 33 blocks, against 33 before the fix and 21 with no second pool. In that last run a deposit of one lot waited 17 blocks, where the old code swept it at once.

## Fix

[The targets are gone](../one-small-stake.md). With the veto off no deposit waits for an operator's stake outputs. With it on, the 18 blocks belong to the operator that is short, and no deposit starts them again.
A pool also leaves enough for all the pools ahead of it.
