# K32: Some damage, or a crash during a disk fault, ends a node or keeps it from starting

Component: storage and syncing
Status: fixed
Tests: `a_replica_starts_after_a_crash_that_came_while_a_handover_was_logged_only_in_memory`, `a_replica_whose_checkpoint_is_older_than_its_blocks_starts_from_that`, `no_flip_in_the_head_of_a_page_under_an_open_store_ends_the_process`

## How it showed

The first reviews reasoned it from the code. In the first test, a replica crossed handovers while its log was only in memory, and then refused to start.
In the last, which flips bits in the head of every page under an open store, the process aborted.

## Cause

A failing disk can save one of the replica's two files and not the other. The checkpoint needed the log's handovers, and the log needed a checkpoint as new as its first block.

A commit that meets a malformed page panics, and so does a destructor behind it.

## Fix

The checkpoint carries the handovers that it is checked by. A log that begins above the checkpoint is dropped, and its blocks are fetched again.

A page that [has changed](K31-unnoticed-damage.md) never reaches redb, except to have its rows salvaged. Noting the change and passing the page on was tried first, and still aborted.

## Cost

Each checkpoint holds a certified header for each handover.

## The rest of the finding

- A sequencer whose files of blocks are damaged still ends, and names the remedy. One whose files only fall short of their marks now starts ([Q9](Q9-backup-of-a-running-sequencer.md)).
- A sequencer still ends if it can't save a vote, or read its votes, and names the remedy. That is meant: to go on would be to vote with no memory, and a bug that did so on all at once could fork Quay.

## Review

An independent tester read the fix, and started sequencers from 20 copies that were taken file by file while they ran. All started. A crash while a handover is only in memory was not run.
