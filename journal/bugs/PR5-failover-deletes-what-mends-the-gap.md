# PR5: After a failover the indexer deletes what would mend its gap

Component: API and Rust client
Status: fixed
Tests: `a_database_that_fell_behind_keeps_the_checkpoint_that_mends_it`

## How it showed

An independent test moved PostgreSQL to a standby that lacked some seconds, while no block came. The gap was never filled.

## Cause

A new checkpoint pruned the older one before anything had noted the gap.

## Fix

The transaction that prunes notes the gap first. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

None.
