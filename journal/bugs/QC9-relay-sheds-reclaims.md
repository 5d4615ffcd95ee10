# QC9: A flood of transfers shed reclaims at a relay

Component: storage and syncing
Status: fixed
Tests: `a_flood_of_transfers_or_of_one_owners_cancels_leaves_room_for_another_cancel`

An independent test of Quay found it: 10 and 5 of 100 reclaims got 429 at a relay that another address flooded with transfers.

A node with no vote had one budget of 16 MiB for all that it passed on. Now transfers, withdrawals, openings, reclaims with cancels, reports and the rest each have their own, and one withdrawal's reclaims are
limited as [at a sequencer](QC12-free-flood-sheds-cancels.md). A repeat of a request that is already on its way was also refused when the budget was full, and no longer is.

The cost is memory: 52 MiB if all kinds are flooded at once.

The tests were not run without the fix, and the case that showed it has not been rerun.
