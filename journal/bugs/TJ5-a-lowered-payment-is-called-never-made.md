# TJ5: A payment that another copy has lowered is called never made

Component: wallet
Status: fixed
Tests: `a_payment_that_another_copy_has_lowered_is_made`

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. One copy ran `bump --from-amount`, and `status` in the other said `never_made`.

## Cause

Another program's version had to pay the very same amount.

## Fix

The same marker and payee are enough. The test was written with the fix. The case that first showed it passes.
