# S3: An indexer whose replica is lost or damaged loses payments that it could still fetch

Component: indexer and webhooks
Status: fixed
Tests: `with_its_replica_lost_it_goes_on_from_its_database`, `with_its_database_behind_its_replica_it_fetches_the_blocks_between`

## How it showed

An independent review stopped an indexer for 8 seconds and deleted its data folder, or flipped a bit in its checkpoint. Its database was sound and its
upstream had every block that it had missed. The payment made meanwhile was never listed.

## Cause

A block's entries follow from the state before it. Only the replica had that state, and other nodes serve only their newest. So the indexer
jumped to a snapshot, and could fill the gap only from block 1.

## Fix

The database holds its own copy of Quay: a checkpoint, and each later block, written in the transaction that records that block.

- A replica that is behind the index, and can't get its next block, starts from that copy, so no gap opens.
- If the index is behind, as after a restore, or it jumped because old signers had retired, the gap is replayed from the copy before it. That copy is kept until the gap is filled.

The copy is checked against its certificates as a stranger's would be. If it is damaged too, the indexer falls back on a snapshot.

The review's two outages were run again, on PostgreSQL and on SQLite. Both payments were listed, with no gap.

## Cost

Each block is written to the database as well as to the replica. So is the state, once for each 32 MiB of blocks or its own size, whichever is more.
The database grows by up to three times the state's size, or 32 MiB and the state, and by as much for each lasting gap. The effect on speed was not measured.

## Review

An independent review proved two bugs that this fix caused, [N45](N45-one-failed-read-keeps-a-gap.md) and [N46](N46-kill-drops-old-blocks.md). Both are fixed.

By reading only: a kill in the middle of a checkpoint leaves parts that nothing loads and the next checkpoint drops, and the older one stays until then.
Two indexers on one database skip each other's blocks. If their checkpoints overlap, the later one can drop parts of the earlier, which matters only to a gap that opens between the two.
Damage to the copy is found only when the copy is needed.
