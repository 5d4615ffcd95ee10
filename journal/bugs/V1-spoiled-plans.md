# V1: A cheating sequencer burns every operator's stake outputs by spoiling its own plans

Component: operator
Status: fixed
Tests: `spoiled_plans_that_have_a_deposit_in_common_share_a_stake_output`, `spoiled_plans_of_one_lot_deny_no_large_lot_its_escape`, `spoiled_plans_of_eight_lots_leave_an_operator_with_600_coins_in_every_lot`, `spoiled_plans_of_eight_lots_tie_up_no_more_than_a_quarter_of_its_coins`, `cheats_with_some_200_coins_cant_keep_an_operator_with_1200_out_of_a_users_lots`

## How it showed

An independent review had a leader end its own plan again and again, with a new small deposit at the head of each next one.
One deposit emptied the honest operator's stock, and Quay's, so later lots had no honest claimant and no Escape.

## Cause

A plan's stake outputs are filed under its first deposit, and came back only when that deposit ended. They outlived the plan, and stayed counted as given.

## Fix

Each assignment counts the planned lots that share it, and goes back to stock when the last of their plans is discarded (`unassign_stakes_of`).
It is also taken off the stake target that counted it, so spoiled plans don't raise the reserve. Nothing returns stake outputs when a deposit ends any more.
A buried plan settles its own first, before anything can discard a rival. A new invariant holds each count to the plans that exist.

A stored plan may still be mined, so it keeps its stake outputs until a rival is buried. A pool that is split while it has one needs a second set for that long.

## Cost

Two numbers more in each assignment, and one in each size's stake targets: a change of the state's format.

## Changed tests

`seeds_that_were_only_set_aside_for_a_deposit_hold_up_no_replacement` read the assignment of a deposit with no plan, to see that Quay's lost stake output was gone from it.
There is no such row now. It asserts that, and that the lost stake output is not among the returned ones either.
The planted bugs `mint-the-fee-too` and `mint-twice-after-a-handoff` have new lines of context, and plant the same bugs.

## Review

An independent review read for a stake output in two lots that can both be buried, and for one that is returned twice or never, and found none.
A stored plan's pool changes its first deposit only when that is spent or reorged, or in the three plans before it is split by roster. So cheats that can spend an old address alone
hold up to about seven sets for one pool, each until their spend is buried (reasoned). A split also makes a lot for each roster, which the limit on small pools doesn't count (reasoned).

The changed test fails if lost stake outputs stay among the returned ones. It no longer reaches the write-off from an assignment, which now needs a stored plan with no Escape and a discarded rival with one.
The two remade planted bugs were each planted, and failed their test for the stated reason. So did `batch-on-a-drained-baton`.
