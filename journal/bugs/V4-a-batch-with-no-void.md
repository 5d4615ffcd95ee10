# V4: A reorg of one block leaves a batch a baton that can't pay for its Void

Component: rules
Status: fixed
Tests: `a_void_that_a_reorg_brings_back_leaves_the_next_batch_its_own`, `so_does_one_at_tenfold_fees_in_a_lane_that_has_had_voids_before`, `a_refill_that_a_reorg_takes_leaves_the_next_batch_its_void`

## How it showed

An independent review had a lane take 200 coins of withdrawals, and then brought back an earlier, dear Void by a reorg.
The baton was left with 330 units. A week after their reclaim the coins were still in escrow.

## Cause

A lane counted as free by its buried baton and by the branch that was mined. A Void that had lost, or whose refill could be undone, was not considered.

## Fix

`is_free` takes the least that any approved Void of the lane's unburied batches would leave, and wants a sixteenth of a full baton.
Voids that are approved later already leave something for the batches behind them.

## Cost

A lane whose Void was bid that high takes no batch until the race is buried, which is 5 blocks more. Other lanes are not affected.

## Review

An independent review traced by hand Voids that are approved before and after a lane takes its next batch, those of K8 and of moving batons, and splits. It found no order that leaves a batch without its Void. It wrote no new test.
