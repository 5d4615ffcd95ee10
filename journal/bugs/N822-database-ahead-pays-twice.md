# N822: A database whose last payouts failed doesn't notice another

Component: wallet service
Status: fixed
Tests: `a_database_whose_last_payout_failed_notices_that_another_has_paid`

## How it showed

In an independent review, a hot key's file failed on its limit. An owner paid it from a new database. The first database then paid it again. It was never released.

## Cause

A database noticed another only if Quay showed a nonce beyond its own. Failed payouts use nonces that Quay never sees, and the other could pay with those.
The count that it asked for was a distance between nonces, and so was a million too high after any `--lost-payouts`.

## Fix

It lists the nonces that it left unused, and refuses if the highest spent one is among them. It counts spent nonces.
Two databases that take the same keys in the same moment can still both pay, before Quay shows either anything.

[Payment keys](../payment-keys.md) later replaced this check, and cured that too.
