# N48: A stranger can keep every node offering a state that is days old

Component: storage and syncing
Status: fixed
Tests: `a_stranger_keeps_no_old_state_on_offer`

## How it showed

An independent review of [Q5's fix](Q5-snapshots-cut-short.md) kept reading four states of a node. Two minutes and four handovers later, a new caller was still given the newest of those.

By reading, that could last for as long as the node keeps blocks. `ferry status` counts the vault in that state, so it would miss a later shortfall. And a follower refuses a state that only retired keys vouch for, so it could get none.

## Cause

Q5's fix protected any state that was being read, with no end.

## Fix

A state is protected only for twice the time that a follower gives a download, counted in Quay's time from when it was last offered. Only the newest is offered, so the other three always make room.

## Cost

A stranger can still keep the state on offer that old: 10 s, and 2 s for each MiB. It can cut short a download that takes longer.

## Review

An independent review read the change once, and found no fault. It ran nothing against it.
