# Q10: At a handover, a small network with two faults can halt for want of blocks that its running nodes hold

Component: sequencer and consensus
Status: fixed
Tests: `three_of_four_go_on_though_only_a_replica_and_the_replaced_have_the_epochs_last_blocks`, `and_though_only_the_replaced_has_them`

## How it showed

In one random run of the first reviews, four sequencers confirmed nothing for 200 seconds. One had missed the epoch's last blocks, one died, and one lost its engine's files but kept its replica.

## Cause

The engine never read the replica's blocks, and peers drop the replaced sequencer as soon as they hear of the handover.

## Fix

An engine that is behind its replica [is handed the replica's newest block](K59-all-disks-lost.md).
And a sequencer that still lacks the handover's block after 3 s links to the replaced one again, until it has it. That one's answers don't count toward rejoining.

## Cost

Room for one more peer in the links' queues.

## The recovery could take a minute

Turns fail while the block is missing, so the timeouts soon grew to 16 times, and so did the wait for each peer that didn't supply it. `and_though_only_the_replaced_has_them`
allows 60 s. It missed that on 1 seed of 120 at `49b3e7b2`, and a later change of timing made its default seed such a one.

While a node lacks that block, its timeouts now double only once in two rounds of turns. They still grow, since a large block on a thin link needs that. The test is unchanged,
and passes on seeds 1 to 220, two of which had failed.

## Review

An independent tester read the fix and found nothing. Handovers on real processes, followed by lost and old disks, went on. The link to the replaced sequencer was not exercised.
