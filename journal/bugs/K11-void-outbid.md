# K11: Above about 45 times normal fees, a reclaim waits until fees fall

Status: open
Tests: `a_reclaim_ends_at_seventyfold_fees`, `a_void_outbids_a_parked_payout_at_sixty_times_normal_fees`

## How it shows

A cheating operator parks a Payout that the Void can't outbid.

## Cause

A Void's fee comes from the baton alone.

## What to try

Let whoever reclaims add a coin of their own.
