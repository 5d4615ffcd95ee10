# N592: After a handover, Quay refuses withdrawals for want of room while nobody waits

Component: rules
Status: fixed
Tests: `moving_the_batons_of_many_lanes_leaves_room_for_withdrawals`, `committee_turns_over`

## How it showed

In one run of three of `committee-turns-over`, the audit counted nine withdrawals that were "told of no room, with the lanes idle". For 30 Keelchain blocks after the first handover Quay made about 4 blocks to each, where it later made 14.
The guide to running a node met the same refusal once, just after a handover.

## Cause

A handover gave every free lane an empty batch at once, to move its baton. With 31 lanes those fitted the backlog, whose least room is 46 batches. With [191](../spare-lanes.md) they filled it as soon as their Voids missed a block,
and sealing 190 Voids and the operators' offers starved Quay, so that they did.

## Fix

Batons move 16 at a time. The last leaves the old seal after 12 or 13 blocks in place of one, but lanes that have moved are used first.

## Wrong guess

We blamed Quay's lag behind Keelchain, which is the other reason for that refusal, and made the guide try again. Reading the audit's rule beside Quay's showed that they agree. The guide is strict again.

## Under load

`committee_turns_over` passed all six [repeats](../runs/repeats-under-rules-4.md) beside other load, and the whole suite's run on a crowded machine.
