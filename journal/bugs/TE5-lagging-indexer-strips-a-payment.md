# TE5: One 404 from a lagging indexer strips a payment's memo for good

Component: wallet service
Status: fixed
Tests: `a_transfer_keeps_its_memo_if_one_of_the_indexers_behind_a_url_has_its_proof`

## How it showed

An independent test put two honest indexers behind one URL, one of them a little behind. The feed stored 5 payments of 5 with no sender or memo. No release had this.

## Cause

[The fix of EX9](EX9-unproven-transfer-stops-the-feed.md) weighed only liars, and took one 404 for "never". It also meant "not yet".

## Fix

The route takes `min_height`, so an indexer that lags says so, and the feed waits. A proof counts as gone only after 16 denials, in case another indexer at that URL has it. That costs 16 calls for each such block.

Its test was not seen to fail. The case that first showed it passes.
