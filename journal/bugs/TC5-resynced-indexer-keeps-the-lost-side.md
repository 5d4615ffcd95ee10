# TC5: A resynced indexer keeps the history of a lost side

Status: open
Tests: `an_index_of_blocks_that_quay_dropped_takes_no_more_and_answers_nothing`, `nor_does_one_whose_replica_skipped_past_it`

## How it showed

An independent test restored all members from backups while an indexer was down, and then resynced that one's replica. It was healthy, listed a dropped payment of 7 coins, and never the 3 that Quay confirmed instead.

## Cause

The index knew its place only by height, and skipped every block at or under that.

## What was tried

Each write compares its blocks with the newest header that the index has among them, or just before. If they differ, the index takes nothing and answers nothing. The first test was written with the fix, and was not seen to fail. The first case, run again on real processes, passes.

A replica that skips past the index by a snapshot shows it no block to compare. The index then declares a gap and raises its alarm, but still lists the dropped blocks, and a trusted indexer would fill that gap. Nor is there a header to compare if the newest was just packed, or was copied. Checking a gap's far end needs the headers across it, which no node keeps.

## Cost

One more read in each write. Such an index must be rebuilt.
