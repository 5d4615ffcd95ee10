# N2102: Overload also sheds changes of policy and closings of keys

Component: sequencer and consensus
Status: open
Tests: `no_flood_of_another_kind_sheds_a_change_of_policy_or_a_closing`, `payments_that_fill_a_doors_memory_leave_room_for_a_change_of_policy_and_a_closing`, `a_change_of_policy_is_never_shed` (expected to fail)

Promise 20 lists what overload sheds, and an independent review of the promises noted that the list is short.

## Cause

Every paying request needs room in some share. A closing took the transfers', and a change of policy the withdrawals'. Both also waited in the payments' queue. So a flood of payments could keep owners from replacing a leaked key.

## Fix

In part. The two now have a share of the budget, a queue at each door, and room at relays, which no other kind can take. The first two tests came with the fix, and were not run without it. It has not run on real processes.

## Cost

The other shares are a sixty-fourth smaller, and a sequencer may hold 2 MiB more for each door. A change of policy may now overtake payments that came before it.

## What is left open

A flood of policies or closings still sheds others of the two. Anyone with coins can send any number, from any number of accounts, so a node that never shed them could be exhausted, against promise 22. We see no fix for that, and nobody has yet tried to refute this.

Treating them as reclaims are treated, with no share, was weighed and not built. Reclaims are bounded by the withdrawals that exist, and these are not, so each block could take only a few. A trickle of cheap policies would then delay a rotation on a Quay with room to spare.
