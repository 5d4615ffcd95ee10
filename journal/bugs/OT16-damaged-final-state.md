# OT16: One flipped bit in `final-state` kept a node from starting

Component: operating and upgrading
Status: fixed
Tests: `a_converted_replica_whose_checkpoint_is_damaged_starts_again_from_the_genesis`

## How it showed

An independent test of the operators' tools flipped a bit soon after an upgrade. The node ended, and named no remedy.

## Cause

Only damage to the two stores made a replica fall back and sync.

## Fix

Since [OT4](OT4-rebuild-after-the-upgrade.md) the file isn't read after the first new block. Before that, a damaged one is logged and passed over, and the node syncs. That costs it the carried blocks.
A missing file is still an error. Passing over that too would let a rebuild that forgot the file start quietly from the genesis.

Its test was seen to fail without the fix, and the first case passes on real processes.

Since [rules 5](../rules-5.md) no replica reads that file.
