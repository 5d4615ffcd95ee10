# N273: An indexer that is started on a full disk ends, with an error that doesn't name the disk

Component: operating and upgrading
Status: fixed
Tests: `an_indexer_starts_again_on_a_full_disk`

## How it showed

An independent tester stopped an indexer, filled its disk and started it. After some 10 s it ended with "pool timed out while waiting for an open connection", in 2 runs of 2.
The reference says that only a sequencer ends so, and that other nodes raise `disk_failed`. A relay with no index does stay up. Nothing is lost, and the indexer starts once there is room.

## Cause

SQLite can't size `index.sqlite-shm` as the index is opened, the pool tries until it times out, and `indexing::start` takes that for fatal.

## Fix

While its folder takes no writes, a relay with a built-in index serves only `/health`, with `disk_failed`. It opens the index once there is room.
It doesn't follow Quay meanwhile, since the index must have each block before the replica does.
