# TZ1: After a plan takes another sealer, an honest snapshot is refused as rewritten

Component: signing
Status: fixed
Tests: `a_snapshot_may_change_a_plans_sealers_but_not_its_sweep`

## How it showed

An independent review of [N2801](N2801-stored-plans-dropped-for-nothing.md)'s fix found it by reading, minutes after that landed. It was never released. Our runs of `bad-week` with that fix had passed.
It then showed on real processes at 8e0ef2b0, 2 times of 2, with `history_blocks = 128` and a sealer that was killed or paused. That sequencer stopped with no alarm, until it was restarted. The programs from before N2801's fix took the snapshot.

## Cause

A node takes a snapshot only if every plan that it already knows is unchanged there. That fix made a plan's row change for the first time, and we had not looked for code that relies on it.
So a node that stopped while a plan was being signed, such as the sealer that failed, would refuse snapshots for as long as that row lived.

## Fix

The comparison leaves out the sealings. No Sweep or graph is derived from them, and a captured Quay could always choose them. The test was seen to fail.

Its first case passes on 459a22a6, with a kill and with a pause: the sequencer installs a snapshot.
