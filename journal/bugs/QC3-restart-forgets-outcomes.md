# QC3: A sequencer that is away for half a minute forgets every outcome

Component: storage and syncing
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

## Why the first case still shows now and then

It counts any *undetermined* as the bug, and stops a sequencer just after the payment lands. One that has yet to execute that block, and on its return takes a snapshot before it has fetched it, never had the outcome. That is the cost above. In both runs that showed it, the sequencer did not serve the block.

On the programs of `f72f98c4`, a sequencer was stopped for 1,300 blocks, with a payment every 300. It had the outcome of the payment before its stop, and of one just after, whose block it fetched before the snapshot. For the four that it skipped it served no block and answered *undetermined*, while another had each outcome.
We first guessed that missing the payment's block was enough, but a sequencer that was paused for it fetched it on its return. So it takes both races, and we could not force the second. A copy of the case waits until every sequencer has the block, and passed. It leaves out the very case that still shows, so that is no pass of the original.
