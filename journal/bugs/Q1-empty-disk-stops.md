# Q1: A follower with an empty disk stops for good if its first block is slow to come

Component: storage and syncing
Status: fixed
Tests: `a_follower_with_an_empty_disk_waits_out_an_outage`, `one_sequencers_unfinished_snapshot_does_not_stop_a_follower_with_an_empty_disk`

## How it showed

An independent review kept a new follower from Quay for half a minute. It raised `quay_invalid_block` for height 0, and never followed again.

## Cause

Followers check their head's state root at random moments. The genesis' header has no root, so a check that came before block 1 failed, and such a failure is fatal.

## Fix

`Replica::check_root` passes a head that has no certificate, as opening a replica already did.

## Cost

None.

## Review

An independent review read the fix. Only the genesis has no certificate, so no false root passes. It found nothing.
