# TV1: A returned withdrawal reaches the feed with no reference

Component: wallet service
Status: fixed
Tests: `a_returned_withdrawal_keeps_its_reference_though_the_indexer_lacks_its_request`

An independent test had the first indexer lose its disk between a payout and its reclaim. The reclaim's entry had no reference for good, so the customer was never credited back. It showed 3 times of 3.

**Cause.** An index learns a withdrawal's request from the block that made it, and the feed finds a payout by that request.

**Fix.** The feed takes the request from its own entry for the withdrawal. Where it has none, as in `verify`, a list that names the request wins over one that doesn't. Entries that were already stored don't change.

The test was seen to fail. The first case passes. Its script was run again at 40797c81, when others tested these fixes, and passed. No further attack is on record.

**Cost.** One read of the database for each such reclaim.
