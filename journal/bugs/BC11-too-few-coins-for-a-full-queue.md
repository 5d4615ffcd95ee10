# BC11: Quay admits more than one operator pays in time

Component: operator
Status: fixed
Tests: `a_wallet_just_under_the_fullest_queue_pays_nearly_all_that_it_holds_in_six_blocks`

## How it showed

An independent test found it. A lone operator with 70,000 coins took 9 blocks over a withdrawal of 69,000, and a reorg of 5 made that 15.

## Cause

A wallet had 32 UTXOs until it could pay the fullest queue, and each funds one Payout a block.

## Fix

Above about 32,000 coins, which 32 UTXOs pay out in four blocks, it aims for a UTXO for every two batches. That costs such a wallet up to 110 more outputs. Smaller and larger wallets are as they were.

The test was seen to fail first. On real processes the first case is paid in block 2, and after the reorg in block 8.
