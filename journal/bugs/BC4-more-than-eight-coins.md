# BC4: An operator with 319 coins never pays 250

Component: operator
Status: fixed
Tests: `a_wallet_in_more_pieces_than_a_payout_takes_pays_what_it_holds`

## How it showed

An independent test found it. Each operator had six UTXOs of 36 coins and six of 16, and the withdrawal timed out.

## Cause

A Payout takes 8 UTXOs, and they were joined only once 8 were under a seventh of a batch.

## Fix

They are joined whenever that would pay more of a waiting batch, 64 at a time. Coins that are small enough to pass for fee reserve count too, beyond the twelve that it can have. It costs one payment and one block. See [the design](../coins-for-a-deadline.md).

The test was seen to fail first. On real processes the first case is paid in 3 blocks.
