# O9: A Keelchain node that comes back without its newest blocks ends the operator's process

Component: sequencer and consensus
Status: fixed
Tests: `behind_by_a_few_blocks_its_keelchain_node_doesnt_end_the_operator`

## How it showed

An independent review restarted the node from an older disk. The operator exited, and its vetoer with it.

## Cause

The watcher passed an unknown cursor up as a fatal error.

## Fix

It starts again from the node's chain, as the operator's other two followers do.

## Cost

It reads its window again.

## Review

An independent review read the fix, and found no fault. It ran no new attack.
