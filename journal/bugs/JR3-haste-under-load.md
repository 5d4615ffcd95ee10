# JR3: One cheat can have every leader make a block in each slot, even under load

Component: sequencer and consensus
Status: fixed
Tests: `a_cheat_that_keeps_asking_for_blocks_does_not_stop_busy_ones_from_gathering`

An independent review found it by reading. Its cost was not measured.

A rejoining sequencer [asks for blocks](../pipelined-views.md#the-new-rule), and a cheat can ask all the time. The leader then neither lets requests gather nor waits for votes.
So a busy Quay makes a block every 50 ms, in place of every 200 or 300, and pays each block's fixed costs that much more often.

## Cause

A request for blocks made the leader's deadline the present, and both waits ended at that deadline.

## Fix

A request for blocks ends only the wait for work. A restarted node is then silent for ten blocks, which on a busy Quay is about 3 s in place of 0.5 (derived).
A cheat can still have a quiet Quay make a block in each slot, as any trickle of requests can.
