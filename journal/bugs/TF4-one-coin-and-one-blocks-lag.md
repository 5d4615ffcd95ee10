# TF4: One coin and one blocks lag

Component: operator
Status: fixed
Tests: `one_coin_behind_a_node_that_lags_pays_within_six_blocks`

## How it showed

In an independent test, an operator with one UTXO, whose node lagged by a block, took 11 blocks to pay, and more with a reorg.

## Cause

It used a Payout's change only once its own node showed that, so its coin paid in every other block. [BC10's](BC10-one-coin-behind-a-lagging-node.md) cure cut the coin once a queue had built up, which held it for as long again.

## Fix

Quay's state already says which Payouts are mined. The operator now funds the next Payout from their change, and enters no race that Quay knows to be over (`decide/unseen.rs`). Deleting the even cut as well was [a mistake](TK2-cuts-behind-a-lagging-node.md).
That trusts Quay with nothing new: sequencers check the funding on their own nodes, and change that doesn't exist pays nobody. Such change funds no Release or bump, since only the operator's own node would carry those.

The test was seen to fail first, with a wait of 7. The first case's script was not kept. BC10's, with one coin and two blocks' lag on real processes, now has a slowest wait of 3 blocks, where it had 9.
With reorgs of 2 and 5 blocks in such a stream, the slowest took 8 behind a lag of one block and 9 behind two, where it had taken 14 and 11. Each is a single run.

## Cost

The operator's own node may refuse such a Payout, which then depends on the sequencers to send it.
