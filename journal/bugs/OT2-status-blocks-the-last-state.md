# OT2: A download just before the halt hid the last state

Component: storage and syncing
Status: fixed
Tests: `downloads_from_before_the_halt_dont_hide_the_last_state`

## How it showed

An independent test of the operators' tools ran `ferry status` in Quay's last 20 seconds. Every node then answered `ceremony state` with "the node is at height 47, short of 47".

## Cause

Callers within 32 blocks of each other share one pinned state, and a caller that needed a newer one was told to wait for blocks that never came.

## Fix

Such a caller gets the head. The test was seen to fail.

Our first thought was to pin the head for it. But all four pins can be busy at the halt, and they age by Quay's blocks and clock, so they stay busy for good. Evicting one would let a stranger cut others' downloads short.
The head needs no pin, since the node holds it anyway: its pieces are served for as long as it is the head. On a running Quay with every pin busy, such a download may now begin and be cut off, where it was refused at once.

The first case passes on real processes.
