# PR2: A paused TypeScript payer loses its lock, and pays twice

Component: TypeScript client
Status: fixed
Tests: `a paused program keeps its folder however long ago it took it, and a dead one doesn't`

## How it showed

An independent test, led by other projects' bug reports, paused a payer for over 10 seconds. The next run took the folder, and the first woke and paid an invoice again.

## Cause

The lock was a lease.

## Fix

The kernel holds the lock, through `fs-native-extensions`. Its newest version, 1.6.0, crashed Node 20 as it loaded, so 1.5.0 is pinned. An abstract socket would need no library, but containers that share a folder don't share those. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

A native dependency, for `folderStorage` alone, which has no build for musl. A paused program holds up the others until it is killed. A start after a crash no longer waits 10 seconds.
