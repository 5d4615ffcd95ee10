# BC13: Withdrawals with no deadline go first

Component: operator
Status: fixed
Tests: `new_coins_go_to_a_withdrawal_that_is_in_time_before_late_ones_and_those_with_no_deadline`

## How it showed

An independent test found it. An operator that was sent 510 coins spent them on a withdrawal with no deadline, while one of 250 timed out.

## Cause

Batches were paid oldest first. Coins were kept for those in time only by a wallet of under 500.

## Fix

A batch with no deadline always goes last, and leaves the coins that those in time need. A late one does so whenever the wallet can't pay all that waits. Order alone would not do, since each batch has its own wait in line. Those that yield wait longer. See [the design](../coins-for-a-deadline.md).

The test was seen to fail first. On real processes the first case is paid in 2 blocks.
