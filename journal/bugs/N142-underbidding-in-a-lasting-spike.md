# N142: Operators underbid in a lasting fee spike, so one reorg makes withdrawals late

Component: operator
Status: fixed
Tests: `a_full_queue_is_paid_in_time_through_a_spike_in_fees_and_a_reorg`, `a_spike_that_has_lasted_costs_a_new_withdrawal_no_block`

## How it showed

An independent tester found it. With strangers paying 100 times normal, a lone operator paid a full queue's three rounds in blocks 3, 6 and 9, and one reorg of 5 moved the last to block 15.
The tester also traced the late withdrawals of [seed 301](../runs/promise-check-2027-01-b.md) to it: their first offers were under the going rate, and so missed a block that survived.

## Cause

A spike was believed by steps, and the steps went by the batch's age. So every new batch waited the spike out afresh, however long it had lasted and its users had queued.

## Fix

The steps also go by the age of the batch's oldest withdrawal that can still be in time. A rate that has held at each of the last 6 tips is believed at once.

## Cost

Operators pay a spike sooner, so they pay some that would have passed. Their ceiling is unchanged.

A new withdrawal still waits out a spike that its operator has seen at fewer than 6 tips, as after a restart: 2 blocks at 100 times normal, and 4 at 5,000 (*derived*). Only 100 times was tested with a full queue and a reorg.

## Review

An independent tester reran the first case on real processes: the three rounds were paid in blocks 3, 4 and 5, and none was late after the reorg. A spike of 1,000 times normal that began with the queue was paid in 12 blocks through a reorg of 5.
One of 2,000 times, under the operator's ceiling for small batches, put the third round in block 13, in 2 runs of 2.
