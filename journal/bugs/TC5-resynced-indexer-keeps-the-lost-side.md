# TC5: A resynced indexer keeps the history of a lost side

Status: open
Tests: `an_index_of_blocks_that_quay_dropped_takes_no_more_and_answers_nothing`, `a_lost_side_is_found_out_by_whichever_source_could_fill_the_gap_after_it`, `nor_does_one_whose_replica_skipped_past_it`

## How it showed

An independent test restored all members from backups while an indexer was down, and then resynced that one's replica. It was healthy, listed a dropped payment of 7 coins, and never the 3 that Quay confirmed instead.

## Cause

The index knew its place only by height, and skipped every block at or under that.

## What was tried

Each write compares its blocks with the newest header that the index has among them, or just before. If they differ, the index takes nothing and answers nothing. The first test was written with the fix, and was not seen to fail. The first case, run again on real processes, passes.

A replica that skips past the index by a snapshot shows it no block to compare, and the index declares a gap. Whatever could fill that gap now checks it first. Old blocks must follow the index's own copy of Quay, and a trusted indexer must have the index's newest block. That test came with the fix too.

## What is left open

If no node keeps the blocks after the index's last, and no trusted indexer has that block, the index raises its alarm but still lists the dropped blocks. It then sees just what a sound index sees after a long absence. Only the headers across the gap could tell the two apart.
A digest of every 4,096th header in Quay's state was weighed. It leaves the newest blocks unchecked, and those are the ones that get dropped.
Two more were weighed, and not built. Comparing the index's archive with the new state's peaks finds only a side that ended crossings, and the first case lost a transfer. Answering nothing until the gap is checked would take a sound index's history away for good.

## Cost

One more read in each write. Such an index must be rebuilt.

## Where it stands

The fix that was tried cures the first case. For the rest, three were weighed and none was tried.
