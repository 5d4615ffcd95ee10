# TC5: A resynced indexer keeps the history of a lost side

Component: indexer and webhooks
Status: fixed
Tests: `an_index_of_blocks_that_quay_dropped_takes_no_more_and_answers_nothing`, `a_lost_side_is_found_out_by_whichever_source_could_fill_the_gap_after_it`, `nor_does_one_whose_replica_skipped_past_it`

## How it showed

An independent test restored all members from backups while an indexer was down, and then resynced that one's replica. It was healthy, listed a dropped payment of 7 coins, and never the 3 that Quay confirmed instead.

## Cause

The index knew its place only by height, and skipped every block at or under that.

## What was tried

Each write compares its blocks with the newest header that the index has among them, or just before. If they differ, the index takes nothing and answers nothing. The first test was written with the fix, and was not seen to fail. The first case, run again on real processes, passes.

A replica that skips past the index by a snapshot shows it no block to compare, and the index declares a gap. Whatever could fill that gap now checks it first. Old blocks must follow the index's own copy of Quay, and a trusted indexer must have the index's newest block. That test came with the fix too.

## What that left

If no node keeps the blocks after the index's last, and no trusted indexer has that block, the index raised its alarm but still listed the dropped blocks. It then saw just what a sound index sees after a long absence. Only the headers across the gap could tell the two apart.
A digest of every 4,096th header in Quay's state was weighed. It leaves the newest blocks unchecked, and those are the ones that get dropped.
Two more were weighed, and not built. Comparing the index's archive with the new state's peaks finds only a side that ended crossings, and the first case lost a transfer. Answering nothing until the gap is checked would take a sound index's history away for good.

## Fix

Honest sequencers drop blocks only across a restart. So each now [tells Quay](../quay-commitments.md#the-design) the height and time of the first block that was made after it started. Times never fall along a chain.
An index that has no header to compare looks for an entry at that height or above that is older. If more sequencers than can cheat have made such a report, it disowns itself, with nobody else's help.

Listing the first block after any pause was weighed. An idle Quay pauses before most requests, so that list has no bound. Comparing the block's hash was weighed too, but an index keeps no hash of a block in which it recorded nothing.

## Cost

One more read in each write. Such an index must be rebuilt. The reports take at most 32 entries for each seat, about 4 kB in all.

## Limits

The index misses the loss if it was away for more than 32 starts of most sequencers, or if their clocks went back with their images. A fork by six cheats needs no restart.
