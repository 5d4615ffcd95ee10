# N202: An operator that restarts on a full disk raises `graph_lost` against an honest Quay

Component: watcher
Status: fixed
Tests: `no_graph_is_called_lost_until_its_own_copy_of_quay_has_caught_up`

## How it showed

An independent tester filled an operator's disk under deposits, then killed and restarted it. For up to 2 seconds it raised `graph_lost`, which the runbook takes to mean that Quay withholds graphs.

## Cause

Its newest graphs and blocks had been in memory only, while the listing on the disk named their lots. It asked its own copy of Quay for them, which had gone back to before those lots.

## Fix

A watcher that reads its node's own copy names lost graphs only if that had caught up when it was read. It doesn't go by Quay's count of lots, which a captured Quay could roll back.

## Cost

A true loss is reported only once the node has caught up. Until then `/health` fails for `quay_caught_up`.

## Review

An independent tester ran the first case again at 355f5e7e. An operator whose mirror had failed on a full disk was killed and restarted, and raised no `graph_lost`. The mirror failed in only one of two tries.
That a true loss still raises it was only read: a node that is behind neither raises nor clears the alarm, and is not ready meanwhile.
