# QC3: A sequencer that is away for half a minute forgets every outcome

Status: fixed
Tests: `outcomes_from_before_a_snapshot_are_proven_until_they_are_pruned`, `a_request_is_undetermined_only_if_no_node_has_its_outcome`

## How it showed

An independent test restarted three sequencers of four in turn, each for 30 s under light load. They then called an accepted payment undetermined, and so did the wallet, though the fourth had its outcome.

## Cause

A sequencer that is 512 blocks behind takes a snapshot, and a snapshot emptied the log. The client believed "not found" once most nodes had said it.

## Fix

The log may have gaps. What lies before one is kept for its outcomes, and is pruned first. And the client asks every node before it says *undetermined*. Both tests failed before the fix, and the first case passes after it.

Catching up by blocks would leave no gap, but it executes up to 256 MiB while Quay runs on, and a quorum may be waiting for that node.

## Cost

A node has no outcomes for the blocks that it skipped. The quorum that confirmed them has. *Undetermined* takes 2 s longer while any node is silent.
