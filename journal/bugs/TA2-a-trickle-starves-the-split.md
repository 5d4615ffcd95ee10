# TA2: A trickle of withdrawals keeps a poor operator from splitting

Component: operator
Status: fixed
Tests: `a_trickle_of_young_batches_does_not_keep_one_coin_from_splitting_an_old_one`

## How it showed

An independent test found it. The one live operator held 59 coins. A withdrawal of 1 shared a batch with one of 200, and timed out while 51 later ones were paid.

## Cause

Payouts took their coins before a split was sized. Once the operator was a block behind, a young batch took its one coin in every block.

## Fix

A poor operator asks for the split first, if that has an older withdrawal in time than any batch that it can afford. It does so once a block, so refusals can't hold up its Payouts. The younger ones wait a block longer.

The test was seen to fail with the fix taken out. Its first form, with one young batch fewer, passed without it. On real processes the first case is paid in 7 blocks.
