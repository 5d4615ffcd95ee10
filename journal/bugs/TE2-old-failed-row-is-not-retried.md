# TE2: A file's row that failed under version 1 is never tried again

Component: Wallet service
Status: a limit
Tests: `a_files_failed_row_is_tried_again_and_its_own_program_can_write_no_more`, `a_files_failed_row_stays_failed_if_a_call_may_have_been_told_so`

## How it showed

An independent test failed a row under release b1c5baa3, upgraded, and ran the file again. No release had this.

## Cause

The migration kept every `failed` final on purpose, since [a call may have been told so](EX2-failed-row-paid-later.md). That was too wide for someone who uses only files.

## Fix

Such rows become `stopped` if the database has no payout from a call. Otherwise they stay `failed` and need a new id, since paying twice is worse.
A failure of version 1 has no closed key on Quay, until [the database closes it](VA2-restore-pays-an-old-failure.md).

Its test was not seen to fail. The case that first showed it passes.

## What is left

A row of `pay-batch` that failed under b1c5baa3 is never tried again, if its database also took payouts by calls. The answer is true, since the row was never paid, so this is a step of the upgrade.

No fix seems possible. A call that was told of a row's failure changed nothing in a database of version 1, so the two histories leave the same file. In one the row is still owed, and in the other its payee has been paid under a new key.

A second reader tried to tell them apart by Quay, by the database's later payouts, and by asking. A row that failed under version 1 left nothing on Quay. Its payee may have been paid by another program, or another amount. And to ask its payer is what a new id already does.
