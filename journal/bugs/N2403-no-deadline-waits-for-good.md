# N2403: A withdrawal with no deadline is never batched while most lanes are moving, or behind one that nobody can afford

Component: rules
Status: fixed
Tests: `a_withdrawal_with_no_deadline_is_batched_though_few_lanes_have_left_the_earlier_seal`, `a_small_withdrawal_with_no_deadline_gets_past_a_large_one_that_nobody_can_afford`

An independent check of the promises had four such withdrawals wait 15 blocks or more, after a replacement and while an earlier sequencer was down. It also gave the second case as a lead. Both are outside the 2 hours, and could be reclaimed.

- They took a lane only while half of all lanes were free, and most were waiting for the earlier seal. Now only the lanes that withdrawals can use count, and one of those is always kept.
- Unpaid batches use up their half of the room, and a split drew only on the other queue. It now draws on theirs too, with the late ones.

Both tests were seen to fail first. The check on real processes was not run again. The fixes cost nothing that we know of. A cheat's offers for every such batch still prevent a split, as in [N540](N540-offers-in-every-lane.md).
