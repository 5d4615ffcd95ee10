# N332: The command line gives times and verdicts that it has no grounds for

Component: wallet
Status: fixed
Tests: `a_stuck_deposit_gets_no_estimate_but_a_remedy`, `after_a_deep_reorg_a_withdrawal_has_no_time_left_and_is_not_called_early`, `balance_says_when_quay_has_halted`, `a_refund_long_after_quay_has_forgotten_its_deposit_shows_as_refunded`

## How it showed

Independent reviews found four. A deposit at an eighth of the going fee had "about 14 seconds left", block after block. After a deep reorg a withdrawal had "about 10 minutes left" 328 blocks past its timeout, and `reclaim` said that none had timed out.
`balance` said nothing of a halted Quay. And a Refund that came after Quay had archived its deposit was "being refunded" for good.

## Cause

Each went by Quay's rows alone, and those stand still exactly when something is wrong.

## Fix

A waiting deposit is compared with the going rate. No time is given while Quay reports a deep reorg, lags Keelchain by over two blocks, or has halted. A Refund is final when Keelchain has buried it.

Quay counts as halted if its newest block is 10 seconds old and no node shows another within 3 more. The second look keeps a fast clock from raising a false alarm. A slow clock delays a true one by as much.
