# TD3: Operators that hold no block pass for witnesses

Component: sequencer and consensus
Status: fixed
Tests: `operators_that_know_nothing_make_up_for_no_silent_sequencer`

## How it showed

An independent test of [N422](N422-images-of-disks-drop-blocks.md)'s fix put three sequencers of four back on images, and both operators on empty disks. Quay went on without a payment that the fourth held. It was never released.

## Cause

Answers from all operators were taken to leave nobody to ask, though a sequencer was silent.

## Fix

With no operator that kept up, every sequencer must answer too. That widens [TD1](TD1-operators-stopped-first.md) from an absent operator to any absent member. The first case passes. The test was written with the fix.

Reading found a sibling. An operator was compared with replicas that might still be executing their last blocks, so a stale one could look level. The comparison waits for those blocks.
