# N614: Withdrawals with no deadline could shut out all that have one

Component: rules
Status: fixed
Tests: `their_batches_leave_room_for_withdrawals_with_a_deadline`

## How it showed

An independent review asked for one in each block, with 191 lanes and nobody paying. After 93, Quay refused every ordinary withdrawal.

## Cause

They could hold half of the lanes, 95, and slow operators' limit is 93 batches or fewer. Their queue has no bound, and took each lane again as it came free.

## Fix

They are batched only while the unmined batches are under half of the limit.
