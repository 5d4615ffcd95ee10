# N879: A reorg during a handover leaves no room for withdrawals, though nobody waits

Component: rules
Status: fixed
Tests: `so_does_a_reorg_that_takes_five_blocks_of_those_moves`

## How it shows

In `check/replaced-among-liars` at d5af2fae, one request of 2,110 was told of no room with the lanes idle, after a handover and a reorg of 5. That run was not traced, but the test gives the same refusal.

## Cause

Since [N592](N592-no-room-with-idle-lanes.md) batons move 16 a block. A reorg of 5 undoes 80 moves at once, and the backlog counted each empty batch as one that waits.

## Fix

The backlog's ceiling counts on 95 lanes. Each lane beyond those may now hold an empty batch that isn't counted, if no batch waits behind it. A reorg of 5 leaves at most 96 moves unmined, so one counts (derived).

Counting no empty batch would be wrong for a bridge that has few lanes: there a refill or a move does take a lane that admission relied on. Such a bridge counts as before.
