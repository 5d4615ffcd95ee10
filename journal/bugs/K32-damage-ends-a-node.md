# K32: Some damage, or a crash during a disk fault, ends a node or keeps it from starting

Status: open
Tests: none yet

## How it shows

Reasoned. A bad page head aborts a running node, and a crash while one of the replica's two files is in memory leaves files that don't fit together.

## Cause

The first is inside the store's library. The second is not treated as damage.

## What to try

Sync again in the second case.
