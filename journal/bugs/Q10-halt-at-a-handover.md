# Q10: At a handover, a small network with two faults can halt for want of blocks that its running nodes hold

Status: open
Tests: `three_of_four_go_on_though_only_a_replica_and_the_replaced_have_the_epochs_last_blocks`

## How it shows

One random run of four sequencers confirmed nothing for 200 seconds. The test does the same faults in the simulator: the three halt if one of them missed the epoch's last blocks, and go on if it didn't.

## Cause

Peers drop the replaced sequencer as soon as they hear of the handover, and the engine never reads the replica's blocks.

## What to try

Keep the last committee's links until the handover's block has come.
