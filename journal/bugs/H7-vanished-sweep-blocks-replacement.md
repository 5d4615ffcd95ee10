# H7: A signed Sweep whose deposit a reorg removed blocks the fourth replacement of a sequencer for good

Component: operator
Status: fixed
Tests: `a_deposit_that_was_double_spent_blocks_no_replacement`, `nor_does_one_that_is_held_back_after_a_reorg`, and the operator's `unsweeps::`

It is fixed under the default settings. [N78](N78-no-unsweep-under-other-settings.md) is the same bug with the veto on.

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

## Review

An independent tester ran it on real processes at production's timeouts: after a reorg took a deposit, the next replacement but one was refused until the write-off, and then went through. Late Sweeps of 1 deposit, of 500 deposits and of 18 lots were unswept and not minted for, while one mined at its last height, and late ones with the veto on or sealed Takes off, were minted for.
The tester found that the Unsweep lets 9 sequencers with no operator take a deposit, through an honest operator that was down for a week and even before a Refund is possible (shown by a test only), and that cheating operators can use up each block's budget for duties with free requests to store one. The API also says of an unswept deposit that its depositor took it back, and a least deposit comes back too small to sweep.
