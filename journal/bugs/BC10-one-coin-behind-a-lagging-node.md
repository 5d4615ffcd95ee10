# BC10: A small operator whose node lags two blocks pays late

Component: operator
Status: fixed
Tests: `one_coin_and_a_node_that_lags_two_blocks_keep_up_with_a_batch_in_each_block`

## How it showed

An independent test found it. The one live operator had 200 coins. Of 40 withdrawals of half a coin, 5 took over 12 blocks.

## Cause

Its float was one UTXO, whose change it saw three blocks later. It cut pieces only for four neglected batches, counted their ages by its own lagging tip, and cut none to spare.

## Fix

Ages go by Quay's tip. An operator that lags cuts a large coin into as many as seven even pieces as soon as a neglected batch lacks one. That payment holds the coin for three blocks, once.

The test was seen to fail first. On real processes the first case has a slowest wait of 9 blocks, which leaves no room for a reorg of 5 at that moment.

That wait is now 3 blocks, by [TF4's fix](TF4-one-coin-and-one-blocks-lag.md).
