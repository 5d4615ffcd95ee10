# N107: Once no founding sequencer is up, an operator's commands fail, and it can't come back from an empty disk

Component: storage and syncing
Status: fixed
Tests: `and_learns_of_it_from_another_node_if_the_founder_is_gone`

## How it showed

An independent tester found it. Three of four seats were replaced and the last founder was stopped. `ferryd operator seats` couldn't reach Quay, an operator with an empty disk was never ready,
and `doctor` read the genesis and said that a full bond was missing.

## Cause

Each of them asked only the configured sequencers for handovers.

## Fix

A node that gets no blocks asks one operator a second for them. The commands and `doctor` ask the operator's own node and `operators`, if no configured sequencer answers.

What `doctor` says of a bond if it reaches no sequencer at all is [N207](N207-doctor-asks-for-a-paid-bond.md).

## Cost

With no founder up, a command first waits 30 s for them to fail. Editing `sequencers` spares that.

## What is left

An operator with an empty disk whose `sequencers` and `operators` are all gone needs a new address in one of them. The test covers the client's part: the three callers were checked only with the tester's script.

## Review

An independent tester reran the first case with no founder up. `seats` answered after 31 s, `doctor` failed nothing, and an operator with an empty disk was ready in 4 s.
