# K32: Some damage, or a crash during a disk fault, ends a node or keeps it from starting

Status: open
Tests: `a_replica_starts_after_a_crash_that_came_while_a_handover_was_logged_only_in_memory`

## How it shows

In the test, a replica crosses handovers while its log is only in memory, and then refuses to start, since its two files don't fit together.
By reasoning, a bad page head aborts a running node.

## Cause

Files that don't fit together are not treated as damaged. The abort is inside the store's library.

## What to try

Sync again when the files don't fit.
