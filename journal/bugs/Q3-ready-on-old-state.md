# Q3: A follower calls itself ready on one stale node's word, and serves old balances

Component: storage and syncing
Status: fixed
Tests: `a_relay_on_an_old_backup_shows_no_old_balance_while_the_others_are_down`, `nor_while_quay_runs_and_the_others_are_half_a_second_away`, `a_follower_whose_only_source_is_cut_off_is_not_ready_whatever_the_clocks_say`, `nor_if_its_source_hands_out_old_blocks_one_by_one`, `a_follower_whose_clock_is_an_hour_fast_goes_by_a_quorum_of_nodes`, `an_operator_needs_no_new_block_only_if_every_sequencer_answers`

## How it showed

Two independent reviews (the other's id is PF6) started followers on old or empty disks, where the only node to answer in time was itself cut off. They were healthy, and showed balances from before a confirmed payment.

## Cause

A follower was ready at the greatest height that it heard of at its start, and one answer of any age was enough.

## Fix

Operators, relays, indexers, lenders and candidates share the follower, and answer, sign and lend only while it is ready. It now needs a block that is both above that height, and dated after its start.
The first holds whatever the clocks say, against a source that is cut off. The second holds against one that hands out old blocks one by one. The same goes after a snapshot.

A fast clock would put readiness off by as much as it is fast. So the date isn't needed for a block above the heights that a quorum gave, if all listed nodes answered. A list of the sequencers may lack as many as may cheat.

One case needs no new block: a node that lists the sequencers by seat, as an operator does, has heard from every one of them and has the newest block of any. An operator then takes up its duties against a Quay that answers and makes no blocks.

## Cost

A start takes one more block, under a second on an idle Quay. A follower that starts while Quay is halted serves nothing until it goes on.
One whose clock is fast, and that can't reach so many nodes, waits until its clock is set. One whose clock is slow can be shown a state that much older by a source that cheats.

## Changed tests

`a_follower_far_behind_syncs_the_state_and_then_follows_blocks` expected readiness on blocks dated 1970. Its last two blocks now have the present time, with an empty one before them. Its assertions are the same.

`while_its_database_refuses_writes_it_takes_no_block` and `it_says_what_it_lacks_until_an_indexer_that_it_trusts_has_filled_that` read from a relay whose sources made no block after it started. They now feed it blocks until it is ready.
The first then expects the relay to stay at that height, where it expected block 1.

## Review

An independent review made a follower ready on an old state, through the count of answers: [N50](N50-liars-make-a-quorum.md), now fixed.

By reading, the rest held. An operator that hears from every sequencer hears from the honest one that is furthest on. One that restarts while Quay is halted still sends its Takes and Challenges.
A cheating source gains the error of a slow clock, and the 2 s by which a leader may date a block ahead, and only while no honest node answers in time.

The three changed tests are as strict as before. They assert the same, and differ only in the blocks that they first supply.
