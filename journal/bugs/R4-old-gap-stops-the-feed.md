# R4: A gap from before an account existed stops its feed

Component: wallet service
Status: fixed
Tests: `a_gap_stops_the_feed_only_if_it_hides_something`, `a_feed_catches_up_by_more_changes_than_it_holds_at_once`

## How it showed

A review found it by reading, and an independent test showed it with a new indexer on an old bridge.

## Cause

Any gap after the last checkpoint was refused, and for a new database that is all of history.

## Fix

A list with a gap is taken if it adds up, and has a request for each nonce that the account has spent. The sum alone would miss coins that came and went within the gap.
Entering the difference as an opening balance was dropped: a rebuilt feed would then number its entries in another way.

An account that has sent free requests, other than reclaims, still waits for an indexer with no gap. Nothing else could show that the gap hides no payment.

The first of its tests was seen to fail without the fix. The case that first showed it passes.

## A feed that is far behind

One that was over 2,000,000 changes behind stopped for good. That bound kept an indexer from filling memory, and no node proves a past balance at which to cut the list.
The list is now cut between any two blocks. Each part is proven and put in a temporary file, and all are stored in one transaction once they add up. Storing each part at once was dropped, since only the sum shows what an indexer left out.

The test sets `--changes-at-once` to 20. It was written with the fix, and no run has had over 2,000,000 changes.

It costs 32 bytes of memory for each change, to notice repeats, and payouts wait while the transaction is written. A list with over 2,000,000 changes that have no proof is still refused, or a liar could fill the disk.
