# TU1: An indexer streams a payment with no proof, and tells of no gap

Component: API and Rust client
Status: fixed
Tests: `a_payment_that_the_node_cannot_prove_is_told_as_a_gap`

An independent check of the promises resumed a stream at an indexer that had copied its history from another. It got a true payment with `proofs: []`. It showed 2 times of 2.

**Cause.** Copied blocks come without their certified outcomes, and those of retired sequencers are not believed. [PC3](PC3-stream-payments-without-proofs.md)'s fix sent such payments anyway.

**Fix.** The stream leaves them out, and sends a `gap`, which tells a wallet to ask for the list. Copying the outcomes too was not tried. The test deletes a block's proof from the index, and was seen to fail. The first case passes. An independent test then streamed 294 payments from healthy indexers, and none became a gap.

**Cost.** The TypeScript client used to ask other indexers for the missing proof, and could then yield the payment. It now yields the gap.
