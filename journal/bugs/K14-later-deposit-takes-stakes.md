# K14: A later deposit can take the stake outputs that an earlier one waits for, which may leave that one to its Refund

Status: open
Tests: `seed_100212_a_later_deposit_takes_no_stake_outputs_that_an_earlier_one_waits_for` (expected to fail)

## How it showed

The first reviews listed it, from the project's own documents and journal.
In [one simulated seed](../new-seeds.md#some-that-still-fail), at the tests' timeout of 48 blocks. It still fails with the fix of [V1](V1-spoiled-plans.md).

## Cause

A stake target doesn't record which deposit asked for it, so a deposit that loses its share starts its 18 blocks again.

## Fix

None has been tried.
