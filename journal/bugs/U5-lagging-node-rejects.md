# U5: A node that lags rejects requests which have landed, or could

Component: storage and syncing
Status: fixed
Tests: `a_node_that_may_be_behind_rejects_nothing_for_want_of_a_balance`

## How it showed

In [an independent check](../runs/promise-check-2027-01-k.md), a relay that was cut off rejected repeats of landed requests for want of a balance, and a sequencer rejected an account that had just been funded. The calls named no `min_height`.

## Cause

A node judged by whatever state it had.

## Fix

If a JSON call names no `min_height`, and a later state could take its request, the node waits for a block that is dated after the call and judges again. If none comes in 3 s it answers `behind`.
Our own clients name a height, and count several nodes' rejections. The test failed before the fix. The check's runs were not repeated.

## Cost

Such a rejection takes a block longer, and during a halt it becomes a 503.
