# N45: One failed read of its database makes an indexer give up a gap that it could fill

Component: indexer and webhooks
Status: fixed
Tests: `a_gap_is_filled_although_the_database_failed_at_the_first_try`

## How it showed

The fix of [S3](S3-indexer-loses-its-replica.md) caused it. An independent review restored an old index, and had its checkpoints unreadable for the first ten seconds.
The gap then stayed, though the database worked again and the nodes had every missing block.

## Cause

The indexer remembers how far its copy of Quay reaches, so as not to load that each second. It took a failure of the database for the end of the copy,
and from then on looked only for a node with block 1. A restart would have helped, but only until the nodes had dropped the blocks.

## Fix

Loading the copy fails if the database does, and nothing is remembered of that try.

## Cost

None.

## Review

An independent review read the fix, ran nothing, and found no fault. A missing part of a checkpoint reads as empty, so it ends the copy and is not taken for a failure of the database.
