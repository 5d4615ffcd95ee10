# N30: Voids that a cheat holds back close every lane for so long that one reorg makes a payout late

Component: operator
Status: fixed
Tests: `voids_that_are_held_back_dont_hold_up_the_queue_behind_them`, `seed_20044_one_reorg_makes_no_payout_late`

## How it showed

The simulation found it. The simulation's books stopped restarting the 12 blocks at one reorg (K75). At 51bd7a97, variation 20042 of seed 20041 and seed 2710324 with `--replacing` then left a withdrawal unpaid for 12 blocks.
Other fixes shifted both seeds, but the direct test still waited 13 blocks.

## Cause

In both runs every lane held a batch that was due for a Void: one that its user had reclaimed, or the empty ones that follow a sequencer's replacement.
Each block's new Void displaced the honest Payout, and the operator left the batch to it. A cheat then paid the miner to leave that Void out. That held the lanes for 5 blocks in one run and 10 in the other, and reorgs took the rest.

## Fix

While a withdrawal has found no free lane for a block, an operator outbids such a Void, as it already did one that a user doesn't want.

## Cost

It then pays for moving a baton, or pays users who had reclaimed, at up to about 320 times the normal rate. A cheat can still bribe against the Payouts themselves (N56).

## Changed tests

No seed is excused for a reorg any more. The planted bug `leave-users-to-a-void` was remade for the new lines, and plants the same bug.

## Review

An independent review read the fix, and ran nothing. It found no fault in the case that the fix is for, and two ways round it (both reasoned).

- The operator must see the Void before the block. A cheat that sends the Void and its bribe together, at the last moment, still costs the lane that block. Such blocks count as missed, so this is a bribe like those of N56.
- A Void that pays 320 times the normal rate is still left alone, until about the eighth missed block. A Void reaches 80 times the going rate after six doublings, so this needs fees of four times normal.

Only the direct test shows the fix, and only with empty batches. Seed 20044 passed before it, and no direct test has reclaimed batches in every lane.
