# Q10: At a handover, a small network with two faults can halt for want of blocks that its running nodes hold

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

The recovery can take a minute. Turns fail while the block is missing, so the timeouts grow to 16 times, and so does the wait for each peer that lacks the block.
`and_though_only_the_replaced_has_them` allows 60 s. It missed that on 1 seed of 120 at `49b3e7b2`, and on 1 of about 200 at `be625045`, where the network went on when given
longer (`SIMULATION_SEED=214`). Any change of timing can make the default seed such a one, as it was at `a784d326`. This is not fixed: the longer waits are also what lets a large
block over a thin link.

## Review

An independent tester read the fix and found nothing. Handovers on real processes, followed by lost and old disks, went on. The link to the replaced sequencer was not exercised.
