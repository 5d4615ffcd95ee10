# PR1: An indexer with no temporary folder stops for good

Component: indexer and webhooks
Status: fixed
Tests: `sqlite_needs_no_temporary_folder`

## How it showed

An independent test rebuilt the shipped container. After 3,015 transfers every write failed.

## Cause

SQLite moves a large statement journal to a temporary file, and the container has no place for one.

## Fix

Every connection has `temp_store = MEMORY`. The test first looked for SQLite's file by name, and passed without the fix, so it counts unlinked files. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

Those journals take memory.
