# W10: With Quay down, a restored wallet's `status` misses a refundable deposit

Component: wallet
Status: fixed
Tests: `with_quay_down_a_restored_wallets_status_shows_the_deposit_that_refund_finds`

## How it showed

In an independent review `status` said that nothing was waiting, while `refund` found a deposit under a later roster.

## Cause

`status` used only the rosters in the wallet's file.

## Fix

It uses the announcements on Keelchain too, as `refund` does, and says so if it cannot read them.

## Cost

One more scan of Keelchain while Quay is down.

## Review

An independent review read `status` and `refund` side by side. They now look at the same addresses. No existing test was changed.
