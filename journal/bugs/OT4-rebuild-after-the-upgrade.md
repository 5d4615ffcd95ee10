# OT4: The runbook's rebuild failed for hours after an upgrade

Component: operating and upgrading
Status: fixed
Tests: `a_converted_replica_serves_nothing_that_its_header_misnames_and_goes_on_from_the_next_block`

## How it showed

An independent test of the operators' tools copied an operator's two files to a sequencer, as the runbook says. The sequencer ended with "the file `final-state` is missing".

## Cause

A converted replica started from `final-state` until its first checkpoint, which took 32 MiB of blocks.

## Fix

The first block under new rules is flushed before anyone is told of it, and is followed by a checkpoint. That costs one checkpoint for each upgrade. Before that block the file is the only state, so the runbook names it too.

Its test was seen to fail without the fix, and the first case passes on real processes.

Since [rules 5](../rules-5.md) the conversion writes a checkpoint itself, and no replica reads `final-state`.
