# N879: A reorg during a handover leaves no room for withdrawals, though nobody waits

Status: open
Tests: `so_does_a_reorg_that_takes_five_blocks_of_those_moves` (expected to fail)

## How it shows

In `check/replaced-among-liars` at d5af2fae, one request of 2,110 was told of no room with the lanes idle, after a handover and a reorg of 5. That run was not traced, but the test gives the same refusal.

## Cause

Since [N592](N592-no-room-with-idle-lanes.md) batons move 16 a block. A reorg of 5 undoes 80 moves at once, and the backlog counts each empty batch as one that waits.

## What to try

Count an empty batch only if withdrawals need its lane. That changes a rule of the state.
