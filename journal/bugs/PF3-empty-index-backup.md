# PF3: A backup of `index.sqlite`, made as the guide said, is empty

Component: indexer and webhooks
Status: fixed
Tests: `a_copy_of_the_indexs_one_file_has_everything_after_a_stop`, `with_its_database_behind_its_replica_it_fetches_the_blocks_between`

Also reported as S6.

## How it showed

Two independent reviews copied the file of an indexer that listed payments, and got 4,096 bytes with no tables, even after a clean stop.

## Cause

Up to 128 MiB of commits stayed in SQLite's write-ahead log, and a stop didn't close the database. The documents named only the one file.

## Fix

The indexer moves the log into the file every second, and closes the database when it stops. A running database can still change under a plain copy, so
[the guide](../../docs/operating/indexer.md#backups) now gives `VACUUM INTO`, and says how to restore. A restored index catches up through the fix of [S3](S3-indexer-loses-its-replica.md).

Both reviews' experiments were run again. Every copy had all entries, and the restored indexer listed its payment.

## Cost

Under load a page is copied once a second, and not once for each 128 MiB. The effect on speed was not measured.

## Review

An independent review read the order of a start and of a stop, and found no fault. The gap behind a restored index is noted before any checkpoint can drop the copy that fills it.
A restore could still fail through [N45](N45-one-failed-read-keeps-a-gap.md), which is fixed.
