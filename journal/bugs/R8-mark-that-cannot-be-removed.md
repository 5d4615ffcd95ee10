# R8: A folder that lost votes can keep its mark

Component: sequencer and consensus
Status: fixed
Tests: `a_mark_that_could_not_have_been_removed_counts_for_nothing`

## How it showed

An independent review read it from the code. With damaged votes and a read-only `original/`, the second start counted as an original.

## Cause

The mark's removal was tried once, and was the only record of the loss.

## Fix

The test was seen to fail with the fix taken out.
The removal is tried until it works, a mark in a folder that can't be written doesn't count, and the mark [itself shows the loss](U18-lost-votes-pass-as-original.md).
A sequencer whose `original/` is read-only therefore waits at each start as if it had lost its disk.
