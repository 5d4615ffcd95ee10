# N881: In one simulated history, a lot ends with no Escape left

Component: rules
Status: fixed
Tests: `seed_3009485_a_migration_that_miners_leave_out_is_tried_again`, `a_migration_that_miners_leave_out_is_replaced_by_one_that_pays_more`, `a_new_fee_goes_on_from_the_rate_that_the_lots_had_reached`, `the_books_follow_whichever_is_buried_after_a_reorg_swaps_them`

## How it shows

Three operators of four and one sequencer cheat. All three Escapes of one lot are begun and vetoed, in blocks 154 to 221. When the run ends, at about block 290, the lot has not migrated, so the books say that it has no Escape.

## Cause

It has the pattern of [N882](N882-a-migration-that-never-ends.md). Lot 20's first Veto is buried in block 159. Sweeps with a new fee are signed and sent in blocks 161, 188, 222, 249 and 276, and none is buried. Twelve blocks after each fee arrives, another Sweep is planned.

The seed passes once `PinSweeps` is taken from its cheats. By reading, the first Sweep of each pair is the migration, which the `PinSweeps` cheat pays miners to leave out. Unlike a deposit, a migration is not planned again with its fee. So a bribe as large as one Sweep's fee, every 27 blocks or so, keeps the lot from a new Escape.

No coin is lost, and the honest operator has a Claim on the lot. But the lot would be frozen if every operator then stopped. The run has the default veto, seals and timeouts.

## Fix

An unmined migration is planned again at once at a higher rate, with any fee. Its lots rest only after the highest rate. [Retrying a migration](../retrying-a-migration.md) has the options, and what a richer briber can still do.
