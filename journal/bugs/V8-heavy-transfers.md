# V8: A valid block of transfers can write 151 MB

Status: open
Tests: `no_valid_block_of_transfers_writes_ten_times_the_largest_block`

## How it shows

The first independent reviews found it.
It needs accounts with many gaps in their nonces, which cost about 17 coins once.

## Cause

Such a row is large, is written whole, and a transfer is charged no budget.

## What to try

Charge for the size of each account that is written.
