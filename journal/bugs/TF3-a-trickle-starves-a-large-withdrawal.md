# TF3: A trickle starves a large withdrawal

Component: operator
Status: fixed
Tests: `behind_a_node_that_lags_a_trickle_does_not_starve_a_withdrawal_of_most_of_the_wallet`

## How it showed

In an independent test, a lone operator whose Keelchain node lagged never paid a withdrawal of most of its coins, while small ones kept coming.

## Cause

Some of its coins were always in Payouts whose change its node had yet to show, so the wallet was never whole. Whatever came back went to the next small withdrawal.

## Fix

[TF4's](TF4-one-coin-and-one-blocks-lag.md). All of the coins are back as soon as Quay has the block, and the oldest batch has first pick. Holding coins back for the large one was not built: it would delay every small one by the lag, twice.

The test failed first, but by waits of up to 7 blocks where it allows 6, and not by an endless one. The script of the first case was not kept. In a new one on real processes, an operator with 200 coins and two blocks' lag pays 185 amid 59 small withdrawals, all within 3 blocks. Before the fix the 185 took 22, and was paid only once the others had stopped.
