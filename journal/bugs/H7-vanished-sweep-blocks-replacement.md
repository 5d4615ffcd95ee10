# H7: A signed Sweep whose deposit a reorg removed blocks the fourth replacement of a sequencer for good

Status: fixed
Tests: `a_deposit_that_was_double_spent_blocks_no_replacement`, `nor_does_one_that_is_held_back_after_a_reorg`, and the operator's `unsweeps::`

It is fixed under the default settings. [N78](N78-no-unsweep-under-other-settings.md) is the same bug with the veto on or sealed Takes off.

## How it showed

The first reviews found that one reorg of one block, and a deposit of 0.001 coin, were enough. A month later the vote was still refused with `WouldStrand`.

## Cause

The deposit and its Sweep could still be mined, so `rosters_in_use` kept the old seal, and nothing could be spent to rule that out.

## Fix

[The Unsweep](../unsweep.md). A Sweep of deposits that is not mined within a week is never minted for, and its plan is discarded. The old seal stays in use only until it and an
operator have signed a transaction that returns the Sweep's lots to their deposit addresses.

## Cost

A replacement can wait a week, and needs one operator of the plan's roster to be running after that. The rest is [with the design](../unsweep.md#what-it-costs).

## Changed tests

The two tests have no operator at work, so their helper `run` now stores operator 0's Unsweeps in each block. Their steps and assertions are otherwise as they were.
[Two other tests](../changed-tests.md) demanded a mint for a Sweep of any age.
