# OT1: A halted bridge whose nodes restarted gave nobody its state

Component: storage and syncing
Status: fixed
Tests: `a_node_that_cant_get_ready_gives_its_state_only_to_a_caller_that_names_its_block`, `a_stopped_replicas_folder_gives_the_state_after_its_last_block`

## How it showed

An independent test of the operators' tools halted Quay by losing keys, and restarted each surviving node once. `ferry ceremony state` then failed at all of them, so the vault could never be refounded.

## Cause

A node is ready only once it has a block from after its start, and an unready one refused snapshots. A halted Quay makes no block.

## Fix

An unready node serves a snapshot to a caller whose `min_height` is the node's own head. `ferry ceremony state --config` reads a stopped node's folder, with no key.
The first test was seen to fail, with status 503. The second is of a command that didn't exist.

The report advised exempting snapshots altogether, since each has its certificate. But `ferry status` and syncing followers ask for "any state above my floor", and a node on an old disk would have answered them. Naming the block keeps that refusal.

It costs nothing while Quay runs. It can't help a bridge that b1c5baa3's programs ran until such a halt: their folders hold a checkpoint and then blocks, which this release can't execute.

The first case passes on real processes.
