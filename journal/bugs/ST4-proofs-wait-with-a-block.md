# ST4: Calls for a proof waited with their whole block in hand

Component: storage and syncing
Status: fixed
Tests: `nor_does_one_that_asks_an_indexer_for_proofs_from_a_full_block`

An independent stress test found it. 4,000 calls for the proof of a transfer, from a block of 8,000, grew a relay by 2.5 GiB in 8 s.

Each call loaded the block's outcomes in one turn, and then queued for a second to hash them. So all had loaded a copy before the first was answered.

A call now takes the history worker's one seat first, and does both in it. Keeping only the caller's own place would have left eight copies for each address.
A wallet's stream had the same shape with a page of payments, and is now charged for the page while it waits. That part has no test.

The cost is that proofs are loaded one at a time, and other pages of history wait for that too.

The case that showed it now grows the relay by 124 MiB.

The tests were written after the fix, and were not run without it.
