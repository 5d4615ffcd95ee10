# GB5: A clean stop during a backup leaves SQLite's file incomplete

Component: Wallet service
Status: fixed
Tests: `a_stop_during_a_backup_leaves_the_file_whole`, `a_close_waits_for_a_reader_and_leaves_the_file_whole`

## How it showed

A review read SQLite's contract, and the tests confirmed it for the service and for the indexer.

## Cause

A passive checkpoint moves only what no reader still needs, and reports the rest in a row that both programs ignored.

## Fix

Both wait for the reader, read that row, and fail if the file is not whole. The indexer uses a truncating checkpoint. The service repeats a passive one, since the other kind would block the payouts of other processes on the same file while it waits.
