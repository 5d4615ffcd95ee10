# K75: The simulation still excuses a late payout after a lost mempool, and a stuck deposit or leaver after any fault or cheat

Component: rules
Status: fixed
Tests: `a_slice_of_seeds_keeps_every_promise_while_operators_come_and_go`, `a_slice_of_seeds_keeps_every_promise_while_members_nodes_lag_fork_or_have_no_estimate`, `nor_do_two_shallow_reorgs`, `nor_do_two_deep_reorgs_restart_the_12_blocks`, `one_lost_mempool_excuses_no_late_payout`, `one_reorg_excuses_no_late_payout`, `a_thin_wallet_that_holds_a_batch_excuses_no_late_payout`, `operators_that_pause_in_turn_excuse_no_late_payout`

## How it showed

An independent review listed the conditions under which the simulation's books stop checking a deadline.

## Cause

Each deadline restarted at any disturbance, and two were off altogether in seeds with thin wallets.

## Fix

- One reorg no longer restarts a payout's 12 blocks.
- They run in every seed while, in each block, some seated honest operator is live and holds a batch's worth. Newcomers and rotated keys count, and it need not be the same one throughout.
- Founders' stake outputs are checked in seeds with thin wallets too. This and the newcomers have no test of their own.

That found N29 and N30.

Later, these went too. Only the first has a test of its own.

- One spell of lost mempools counts as one reorg does, and restarts nothing.
- Neither restarts the deadlines of Voids, Refunds, Escapes or stake outputs.
- Stake outputs are checked for every honest operator that has sat for 20 blocks, newcomers and new keys included.
- A deposit counts as stuck after 42 blocks with a quorum of sound sequencers and one sound operator, whatever befell the others.
- A sequencer that cheats no longer lets a leaver wait for ever.

Last, nothing that befalls Keelchain restarts a deadline. A block that a reorg made, or that was mined from a lost mempool, is *lost*. A deadline counts every block that stands, and up to 6 lost ones, which is what the deepest reorg costs.
The old rule forgave all up to the last disturbance but one. No disturbance costs over 6 blocks, so the new count is never lower. With no block standing a deadline never comes, which is [K17](K17-no-block-survives.md).
600 new seeds, from 5,000,000, passed under this rule, with 1,882 reorgs among them.

These remain. Each stands for an open bug or a stated limit of the system, and would fail on that.

- A leaver may wait for ever if wallets are thin, or beside a cheat with the veto on. It may also wait for a cheat's unfinished claim, which holds it for a week.
- An Escape has no deadline above 30 times the normal fees, since its fees are fixed.

## Cost

None to a bridge.

## Changed tests

The books only became stricter.

## Review

An independent review compared the old rules with the new by reading, and found nothing that failed before and passes now. Two seeds were still played by the old rule. That switch is gone: see N29 and N30.

An independent tester read the later changes and ran nothing. None of them moves a deadline later.

## The last two

Any cheating operator excused every leaver. With that excuse gone, 3 seeds of 200 failed: two with the veto on, and one with a cheat's claim open. With only those excused, 500 pass.
Members' requests now expire in [the seeds with faulty nodes](../simulated-nodes.md). Users' still don't.
