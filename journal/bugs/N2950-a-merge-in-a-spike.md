# N2950: Receipts that are merged in a fee spike are repaid one small lot at a time

Status: fixed
Tests: `receipts_that_wait_out_a_spike_then_claim_small_lots_side_by_side`

## How it showed

[Repeats of `claim_storm`](../runs/repeats-under-rules-4.md) ended at blocks 170, 205 and 220 of the 260 that it may take, with one to three claims open for most of that time. An earlier run ended at 125.

## Cause

In a spike no small lot is worth its fees, so the operator found none to claim, and asked to merge its receipts. That Merge couldn't pay the going rate, and was mined once fees fell, when it was no longer needed.
A claim ties up its receipts until its Release is buried. So one large receipt claims a small lot every seven blocks, where many receipts claim them side by side.

In the test, twenty receipts of 10 coins wait out a spike. The last lot was reserved 89 blocks after it, and now 6.

**That this made the storm's tail is inferred.** The long runs' records were not kept. Two more runs, on a crowded machine, had no Merge mined and no long chain: their last honest Claims came 24 and 52 blocks after claims resumed.
We guess that Bumps of late Challenges held every coin for fees there, so that no Merge could be asked for.

## Fix

An operator merges surplus receipts only at a going rate that the Merge would pay. The test was seen to fail without that.

## What is left

Credit that is in one receipt for another reason still claims small lots in turn, as [BC8](BC8-middling-lots.md) accepts.

## Wrong guesses

Idle credit plays no part: it is cashed, and not claimed. Nor did anything in the choice of lots or in merging change between the short run's commit and the long ones'.
