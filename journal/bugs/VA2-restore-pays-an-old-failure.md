# VA2: A restore pays a payout that had failed under b1c5baa3

Component: Wallet service
Status: fixed
Tests: `a_payout_that_had_failed_is_not_paid_by_an_older_backup`

## How it showed

An independent test failed a payout under b1c5baa3, upgraded, and paid the debt under a new key. It then restored a backup from before the failure, and sent every order again. The payee got 6 coins for a debt of 3.

## Cause

An old failure closed no key and spent no nonce, so only its own database held to it.

## Fix

A database closes the keys of its old failures before it signs any other payout. If another copy has paid such a key already, the payout now says so.

## What no fix can reach

If every copy that knows of a failure is lost before this release has run on one, nothing records that failure.
