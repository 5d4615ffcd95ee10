# K77: Some tests were loosened and never restored

Component: tests
Status: open
Tests: `no_room_behind_a_third_of_the_least_backlog_is_caught` (expected to fail). For the rest, the audit's and the simulation's `unsweeps::`, `a_lag_excuses_no_room_only_once_it_has_lasted_4_seconds`, `promise_2_a_sweep_that_commits_to_other_deposits`, and the last three in `scripts/checker/test_promises.py`

## How it showed

The first reviews listed it, from the project's own documents and journal, and independent testers added to the list. [Changed tests](../changed-tests.md) has each.

## Cause

Each followed a failure or a fix.

## Fix

These are strict again.

- **No room.** Both checkers work the rule's 4 seconds out from the times and facts of certified blocks, so no machine's speed comes into it. Keelchain must really have been that far ahead.
- **A Sweep's outputs.** The only one that may hold nothing is its commitment, and the audit checks the hash.
- **A lender's fees.** The second checker allows one for each deposit of an offer, and not whatever was paid.
- **The simulation's fee check.** A block counts as missed only if that operator, since it last started, sent a spend of the baton or saw one that paid the going rate. An empty batch climbs only while a withdrawal is queued. This has no test of its own.
- **An overdue Sweep** in `in_any_order_the_books_balance_and_every_crossing_ends_once` must pay only its depositors, and all but the fees. None of its usual 4 seeds has one, and the old check would have failed on the commitment. Seeds 4 to 27 reached it 13 times, and passed.
- **The [Unsweep](../unsweep.md).** The audit and the simulation's books each work out a Sweep's deadline from its lock time, keep an overdue Sweep's lots out of the vault, and demand that they go back to the deposits' addresses.
  The audit bounds each address's loss by itself. A Sweep is played in its last good block and one later. The simulation plays a week of empty blocks in 3 s, with the real operators, so no shorter day was needed.
- **The disks.** Slow and stalling syncs are [a fault](../test-rig.md#slow-syncs), and one scenario runs on the real disk.

## What is left

None of these excuses a failure that the audit would miss.

- The second checker checks a commitment's form, and not its hash. It knows no Unsweep, and would raise a false alarm at one.
- No Unsweep has been played on real processes.
- PostgreSQL's syncs get no delay in the tests.

## Cost

None to a bridge.

## Review

An independent tester read these changes and ran only the second checker's unit tests. The check of an overdue Sweep now bounds its depositors' losses together, and no longer asks that each address gets an output. Nothing else was found looser, but for the block that ends a lasting lag.

## Spares and stalls

The audit excused a member whose Keelchain node was stuck or split, though it had a spare. The record now says whether members have spares. It also believed sequencers' reports of a stall, and now checks that Keelchain really was ahead.
`a_stuck_or_split_keelchain_node_excuses_only_a_member_with_no_spare` and `reports_of_a_stall_excuse_nothing_while_quay_is_level_with_keelchain` were both seen to fail first. The audit no longer reads records of older runs.

## What is left open

No Unsweep has run on real processes, and no scenario gives members spares.

Both checkers accept "no room" behind 15 batches, where Quay's least room is 46. The other 31 may be empty batches, which Quay counts and no client sees. To be exact, the audit would have to keep the lanes in its books. None of these was reached.
