# Q10: At a handover, a small network with two faults can halt for want of blocks that its running nodes hold

Status: open
Tests: none yet

## How it shows

One random run of four sequencers confirmed nothing for 200 seconds.

## Cause

Peers drop the replaced sequencer as soon as they hear of the handover, and the engine never reads the replica's blocks.

## What to try

Keep the last committee's links until the handover's block has come.
