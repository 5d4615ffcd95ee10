# N136: `doctor` passes a built-in index that can't be opened, and `/health` passes one that has lost an archived crossing

Status: open
Tests: `a_built_in_index_that_cannot_be_opened_fails_the_doctors_check`, `an_indexer_that_lacks_a_crossing_whose_key_is_damaged_mends_it_or_raises_an_alarm` (both expected to fail)

## How it showed

An independent tester found both, on real processes. With the first page of `index.sqlite` zeroed, `doctor` exited with 0 and the relay with 1.
With the account of a row of `crossings` damaged, the account's list rightly said `has_archive: false`, but `/health` had no alarm. Only the owner can rebuild the index.

## Cause

`check_index` probes only an `index_url`, and `doctor` doesn't call it for a relay that has neither that nor webhooks.
The count that shows a [damaged key](N13-damaged-term-hides-a-payment.md) is made only to answer a request, and its result is kept nowhere.

## What to try

No fix has been tried. `doctor` could open the file to read, if it takes care to leave no `-wal` or `-shm` file that the relay's user can't write.
The indexer's own check could compare each row's keys with the crossing that it holds, and write them again.
