# N56: Small bribes against every lane's Payouts make a long queue late, and turn admission off

Status: open
Tests: `a_full_queue_is_paid_in_time_though_every_payout_draws_a_bribe_of_40_times`, `such_bribes_dont_turn_admission_off` (both expected to fail)

## How it showed

An independent review of H6 filled the queue for one rich operator, and paid the miner 40 times the going rate against each Payout. That is under 0.002 coin each.
The three rounds were paid after 7 or 8, 11 or 12, and 19 blocks. After 6 blocks Quay also concluded that nobody was paying, and confirmed all of 100 more withdrawals.

## Cause

An operator paces its bids by the deadlines in the batch alone, and starts afresh for each batch. Quay can't tell a lane that is bribed from one that nobody pays.

## What failed

These were argued through, and not built.

- **Bid for the queue's deadline.** Three rounds leave each 4 blocks, so the whole ceiling would be bid after two missed blocks. A miner could then fill the queue, leave Payouts out twice, and collect about half a coin for each batch.
- **Start each batch at the bid that the last one needed.** That would just save this test, but not with a larger bribe or a reorg. One large bribe would make many Payouts dear.

Both risk an honest operator's coins to save time. The withdrawals are paid or reclaimed in the end.

## Review
