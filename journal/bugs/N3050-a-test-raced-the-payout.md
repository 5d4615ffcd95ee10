# N3050: A test of the wallet raced the operator's Payout

Component: wallet
Status: fixed
Tests: `a_payout_in_the_mempool_is_shown`

CI found it, and refused f72f98c4 for it and for [U41](U41-tests-that-fail-under-load.md). The test timed out while it waited for `status` to say `sent`.

## Cause

The test asked for a withdrawal, mined a block so that Quay would batch it, and waited for the Payout to show in the mempool. But an idle bridge [batches a lone withdrawal at once](../next-block.md).
So the block was never needed, and it raced the operator. When the Payout won, that block mined it, and `status` rightly said `mined` from then on.

That run's logs were not kept, so this is inferred. The new test plays the order that we blame, and gets `mined`.

## Fix

The test mines nothing until it has seen `sent`. It then mines a block, and also expects `mined`. It passed 10 times of 10 beside compilers. The product is unchanged, so this cost nothing.

We first guessed that Quay had lagged Keelchain by a block, and cut the batch when it caught up. The rule for batches needs no such lag.
