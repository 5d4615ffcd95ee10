# CN5: `settle` never returns while one sequencer is cut off

Component: TypeScript client
Status: fixed
Tests: `waiting for a final answer leaves a node that stands still`

## How it showed

An independent test cut the client's favourite sequencer off from its peers. `settle` had no answer 90 s after the expiry.

## Cause

It asked the same node for ever, and that kept proving its last block.

## Fix

It asks all nodes whenever the floor stands still, or the expiry has passed. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

More calls while it waits.
