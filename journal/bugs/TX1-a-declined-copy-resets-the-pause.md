# TX1: A declined payer's copy is retried every 0.2 seconds for ever

Component: indexer and webhooks
Status: fixed
Tests: `the_pauses_grow_while_only_a_transfers_second_copy_is_declined`

An independent test of [TV6](TV6-an-added-accounts-debit-looks-seen.md)'s fix, which caused it, had a receiver take the payee's copy of a transfer and decline the payer's. It got 11 calls a second. It showed 2 times of 2.

**Cause.** Each retry posts the payee's copy first, and any event that was taken reset the pause.

**Fix.** Only an entry whose events were all taken resets it. The test was seen to fail: five tries took 0.8 seconds. The first case passes. An independent test then read the fix, and reran that case.

A webhook's place is still kept by entry. So the payee's copy comes again with each retry, under its id, and by reading a replay after either id begins after both. They hold the same data.
