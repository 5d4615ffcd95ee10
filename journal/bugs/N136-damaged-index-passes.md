# N136: `doctor` passes a built-in index that can't be opened, and `/health` passes one that has lost an archived crossing

Component: API and Rust client
Status: fixed
Tests: `a_damaged_leaf_of_the_archive_is_fetched_again`, `a_built_in_index_that_cannot_be_opened_fails_the_doctors_check`, `an_indexer_that_lacks_a_crossing_whose_key_is_damaged_mends_it_or_raises_an_alarm`, `the_archives_scrub_mends_a_rows_keys_and_finds_a_leaf_that_is_damaged_or_lost`, `a_sound_built_in_index_passes_the_check_open_or_closed_and_gains_no_file`, `the_archives_scrub_notices_that_the_databases_own_index_has_lost_a_row`

## How it showed

An independent tester found both, on real processes. With the first page of `index.sqlite` zeroed, `doctor` exited with 0 and the relay with 1.
With the account of a row of `crossings` damaged, the account's list rightly said `has_archive: false`, but `/health` had no alarm. Only the owner can rebuild the index.

## Cause

`check_index` probed only an `index_url`, and `doctor` didn't call it for a relay that had neither that nor webhooks.
The count that shows a [damaged key](N13-damaged-term-hides-a-payment.md) was made only to answer a request, and its result was kept nowhere.

## Fix

`doctor` reads the schema of `index.sqlite` if there is one. With no write-ahead log it opens the file as immutable, so it leaves nothing beside it.
The indexer keeps proving its archive's rows against Quay's peaks, and writes a row's account and place again if they aren't its crossing's. A leaf that is damaged or lost raises `index_incomplete`.

## Cost

The indexer reads and proves up to 256 more rows a second.
It also looks each leaf up through the database's own two indexes, and raises the alarm if one has lost it. SQLite's `integrity_check` was not used: it reads the whole file in one transaction, and PostgreSQL has none built in. `doctor` reads no more than the schema.

## Review

An independent tester reran the first case, which passes. It saw no false alarm from healthy indexers. It did not try damaged archives.

## Fetching a damaged leaf again

When the check fails, the indexer asks `other_indexers` for the leaves from there on, checks them against Quay's peaks, and writes them and their inner nodes over its own. The test was seen to fail first, on both databases.
The owner must still step in if no other indexer is named, if the archive has a gap, or if a peak from before those leaves is itself damaged.
