# TD8: A holder of dropped blocks that returns early can stall Quay with no `quay_forked`

Component: sequencer and consensus
Status: fixed
Tests: `a_node_that_stands_still_finds_a_shorter_rival_chain`

## How it showed

An independent test dropped blocks as in [N422](N422-images-of-disks-drop-blocks.md), and started their holder while the new chain was still the shorter. In 2 runs of 5 all four sequencers stopped, with only `quay_stalled`.

## Cause

By reading, the engines took each other's certificates, and waited for blocks that don't link. The alarm needed a block or a snapshot to reach the replica.

## Fix

A sequencer that has had no block for 3 s compares a member's newest header with its own at that height. That costs a call every 3 s during a halt. Quay may still stall, as it has forked.
The test was written with the fix. The first case was not rerun, since its set-up leans on [TD3](TD3-empty-operators-pass-for-witnesses.md).
