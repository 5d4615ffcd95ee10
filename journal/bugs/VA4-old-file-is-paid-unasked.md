# VA4: A file that b1c5baa3 left unfinished is paid unasked

Component: Wallet service
Status: fixed
Tests: `the_rest_of_a_file_that_it_left_unfinished_is_in_the_totals`

## How it showed

An independent test interrupted b1c5baa3's `pay-batch`, upgraded, and ran the file again with no `--yes`. It showed a cost of 0, and paid 9 coins.

## Cause

The plan left out pending rows whose requests had no key. The sender then proved those requests dead, and paid.

## Fix

`pay-batch` first finds out what came of those requests, and counts every row that is still pending.
