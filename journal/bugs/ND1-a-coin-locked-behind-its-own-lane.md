# ND1: After a reorg, a coin that is locked to a later batch can't pay the batch ahead of it

Component: rules
Status: fixed
Tests: `a_coin_that_is_locked_behind_a_batch_that_a_reorg_undid_pays_that_batch`

## How it showed

In seed 7106543 of `--light --reporting` a withdrawal of 1.2 coins was late, while an honest operator held 2.8. We had taken it for [N878](N878-late-batches-take-the-coins.md).
The trace shows 1.7 of those coins unusable for five blocks, after an offer for a batch whose lane a reorg had put back. That they were locked to that offer is inferred, and the test shows that such coins were.

## Cause

A funding lock lasts until its baton is spent. That baton was made by the undone Payout of the batch ahead, so it could not be spent until that batch was paid again, which needed the locked coins.

## Fix

A coin that is locked to a later batch may fund an unmined one ahead of it in the same lane, as a last resort. The two Payouts can't be in a mempool together, so neither evicts the other.
If a third mines the batch ahead, the later Payout can be mined with no lock on its coin. That takes a reorg, which could already revive a lost race in the same way (reasoned).

Freeing every coin whose baton is undone would also serve other lanes. It was not done: a reorg usually mines the same Payouts again, and the operator would conflict with its own.
The test failed with the rule taken out.
