# TB1: A released wallet file that has used `--id` counts as damaged

Component: wallet
Status: fixed
Tests: `the_names_in_a_released_wallet_file_are_read`

## How it showed

An independent test opened such a file with the next commit's program. Every command said to restore it, after which the id was paid again. No release had this.

## Cause

[The database of older ids](N961-ids-of-another-history.md) changed the shape of the file's `named`, and nothing read the old one.

## Fix

The database is deleted, and the file has its released shape. It refused every id after a restore of the file alone, which [payment keys](../payment-keys.md) make safe.
The cost is [its gain](../wallet-timings.md): every command reads and saves all of a wallet's ids.

Its tests were not seen to fail for this cause. The case that first showed it passes.
