# N46: An indexer that is killed just after a checkpoint forgets all its old blocks

Component: indexer and webhooks
Status: fixed
Tests: `a_replica_just_behind_the_indexs_checkpoint_keeps_its_old_blocks`

## How it showed

The fix of [S3](S3-indexer-loses-its-replica.md) caused it. An independent review started an indexer whose replica was just short of the index's checkpoint,
as a kill can leave one with `flush = "lazily"`. The replica then kept no block from before that checkpoint, though its upstream had the few that it lacked.
A relay with a huge `history_bytes` may be the only node that has the old ones.

## Cause

At every start the replica jumped to the index's checkpoint if that was ahead, and a jump forgets all blocks.

## Fix

The replica uses the index's copy only where it would otherwise download a snapshot.

## Cost

An indexer that has lost its replica executes again whatever its upstream still has from block 1 on, as it did before it had a copy.

## Review

An independent review read the fix, ran nothing, and found no fault. If the copy doesn't raise the replica's height a snapshot is still fetched, and a failure of the database is tried again.
