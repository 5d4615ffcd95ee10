# N878: Operators that are short of coins spend them on late batches, and small withdrawals miss their 2 hours

Status: open
Tests: `late_batches_leave_a_poor_operator_the_coins_for_one_that_is_in_time` (expected to fail)

## How it shows

`check/thin-operators` passed at bb0feab3, and failed at d5af2fae: 392 of 867 withdrawals were late or reclaimed though some operator always held more than each. The scenario and the audit's excuse are unchanged. No coin was lost.

## Cause

That run was not traced. The test shows one way, and the rest is by reading.

[A split](../splitting-a-batch.md#who-goes-first) gives scarce coins to the smallest withdrawals that are still in time, but takes them only from one batch and the queue. With 31 lanes most waited in the queue. With [191](../spare-lanes.md) each is in some small batch, which can't be split for 4 blocks.
Meanwhile operators pay or split the oldest, whose promise is already broken.

## What to try

Have a poor operator keep its coins from late withdrawals while any that it can afford is still in time. Let one split take from every batch that has no offer.
