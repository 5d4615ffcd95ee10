# N56: Small bribes against every lane's Payouts make a long queue late, and turn admission off

Component: operator
Status: fixed
Tests: `a_full_queue_is_paid_in_time_though_every_payout_draws_a_bribe_of_40_times`, `and_through_other_bribes_of_up_to_600_times`, `small_bribes_against_a_full_queue_draw_only_small_fees`, `such_bribes_dont_turn_admission_off`, `under_small_ones_quay_confirms_only_as_many_more_as_were_paid`

## How it showed

An independent review of H6 filled the queue for one rich operator, and paid the miner 40 times the going rate against each Payout. That is under 0.002 coin each.
The three rounds were paid after 7 or 8, 11 or 12, and 19 blocks. After 6 blocks Quay also concluded that nobody was paying, and confirmed all of 100 more withdrawals.

## Cause

An operator paced its bids by the deadlines in the batch alone, and started afresh for each batch. Quay couldn't tell a lane that is bribed from one that nobody pays.

## Fix

- A batch that has missed two blocks climbs by the deadline of the queue behind it, if that is nearer than its own. The queue needs 2 blocks for each of its rounds.
- A batch whose users waited behind such a batch in its lane climbs from the start, without missing two blocks of its own.
- Neither takes a bid past a sixteenth of the operator's ceiling. Larger bribes are [N82](N82-large-bribes-against-every-lane.md).
- Quay keeps a limit on the queue while an operator is making offers ([K15](K15-admission-by-past-pace.md)).

## Cost

Whatever keeps Payouts out for two blocks while a queue waits, even a reorg, can cost up to 0.07 coin for that batch and for each that waited behind it.
The 2 hours have no room for both such bribes and a deep reorg. A restart forgets which lanes were held up.

## Changed tests

`such_bribes_dont_turn_admission_off` asserts that Quay confirms nothing after 6 blocks of bribes. Bribes of 40 times are now outbid before then, which rightly makes room.
So it uses bribes that still hold every lane, with the same assertion, and a second test plays the old ones.

## What failed

These were argued through, and not built.

- **Give each round a third of the time.** The whole ceiling would be bid after two missed blocks, so a miner could collect about half a coin for each batch by leaving it out twice.
- **Start each batch at the bid that the last one needed.** That would just save the first test, but not with a larger bribe.

## Review

An independent tester filled the queue on real processes, with one live operator, and bribed the miner against every Payout. At 40 and 600 times the normal rate all 93 batches were paid within 8 and 10 blocks; before the fix they took 12 and 21. At 2,500 times they took 21, which is N82.
The tester found an older sibling with no bribe: at 100 times normal fees each round is underbid for two blocks, so one reorg of 4 or 5 makes the third round late.
