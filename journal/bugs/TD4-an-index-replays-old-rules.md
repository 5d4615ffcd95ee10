# TD4: An upgraded relay executed its index's old blocks, and blamed the sequencers

Component: API and Rust client
Status: fixed
Tests: `an_index_keeps_no_block_of_rules_3_for_a_replica_to_execute`

## How it showed

An independent test of [the passage to rules 4](../rules-4.md) removed an upgraded relay's replica, and kept its index. The relay raised `quay_invalid_block` at height 1, and never recovered. No release had this.

## Cause

An index has its own copy of Quay, which `ferryd upgrade` didn't touch. Blocks of rules 3 still decode, so they were executed on the converted genesis.

## Fix

Index schema 7 deletes that copy, as schema 6 did, and the replica's state takes its place. So a gap from before the upgrade can be filled only from another indexer. The test was written after the fix, and not run without it.
