# K38: Cheating members that still serve can fill most of Quay's blocks with free duties

Component: sequencer and consensus
Status: fixed
Tests: `sitting_cheats_get_little_of_a_block_for_nothing`, `nor_do_39_of_them_and_the_honest_operator_has_as_much_work_done_as_each`, `a_graph_for_a_lot_that_does_not_exist_gets_no_free_place_in_a_block`, `a_key_that_has_gone_is_served_but_holds_little_of_a_pool_or_a_block`

## How it showed

The first reviews listed it, from the project's own documents and journal.
In a test, a sequencer's graph for a lot that doesn't exist got into a block with no fee. By reasoning, members can keep each block busy for 100 ms and add 1.5 MiB to it, which also shortens the history that sequencers keep.
And each key that ever sat could hold 4 MiB of every pool.

## Cause

Members' requests pay no fee, and were admitted on their sender's word alone. Old accounts kept their queues.

## Fix

An honest sequencer pools and proposes a graph or an Unsweep only while Quay waits for it, and a graph only from its plan's coordinator. Quay's rules are unchanged.

A key that has gone, or was ejected, has 64 KiB of a pool, and 2 places in a block. It keeps a queue of its own, since it may have credit to cash and a shared one could be flooded.

All other duties have a price, and [a share of the budget of work](../one-budget.md#duties). A block's duties share 400 ms of it at most, equally among the members that want it, so a lone honest operator has all of it and 39 cheats have no more.
Duties of 4.7 KiB from three cheats took 880 KiB of a block, and from 39 they took 1.5 MiB (derived). Both now take under 512 KiB, of 4 MiB.

## Cost

A graph that comes too late is rejected, with no outcome in a block. A sequencer that has yet to see a plan drops its graph, until that is forwarded again.

## What remains

Each member has one duty in every block whatever it costs, which [padded copies of an Unsweep](U15-one-peers-flood.md) made use of.
A cheating leader can fill its own blocks with anything that is admitted.

A fee would stop the duties of an operator that has no coins on Quay. A quota for each Keelchain block would have to allow what a lone honest operator needs at the peak, for each of 39 cheats. Neither was tried.

## Review

An independent tester read the change, and saw some 50,000 deposits swept with it on real processes. No junk was sent, and no way was found to keep out an honest graph or Cash. It does leave the test of [N140](N140-junk-unsweeps.md) with no junk to execute.
