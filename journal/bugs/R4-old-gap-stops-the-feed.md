# R4: A gap from before an account existed stops its feed

Status: open
Tests: none for what is left. For the rest, `a_gap_stops_the_feed_only_if_it_hides_something`

## How it showed

A review found it by reading, and an independent test showed it with a new indexer on an old bridge.

## Cause

Any gap after the last checkpoint was refused, and for a new database that is all of history.

## Fix

A list with a gap is taken if it adds up, and has a request for each nonce that the account has spent. The sum alone would miss coins that came and went within the gap.
Entering the difference as an opening balance was dropped: a rebuilt feed would then number its entries in another way.

An account that has sent free requests, other than reclaims, still waits for an indexer with no gap. So does one that is over 2,000,000 changes behind, since no node proves a past balance at which to cut the stretch. That half was not reached.

The first of its tests was seen to fail without the fix. The case that first showed it passes.

## What is left open

A wallet service's feed stops if it is over 2,000,000 changes behind. That was not reached: no fix has been tried.
