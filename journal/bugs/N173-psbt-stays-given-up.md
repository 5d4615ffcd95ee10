# N173: A PSBT that is broadcast again after a drop stays given up, and can be cancelled in silence

Component: wallet
Status: fixed
Tests: `a_psbt_that_is_dropped_is_kept_like_any_payment`

## How it showed

An independent tester found it in the fix of [N197](N197-declined-payment-sent.md), on real processes. The second `broadcast` said "Sent". After one more drop, the next payment spent its coin and said nothing.

## Cause

`broadcast` added a second record of the payment, and left the mark that it was given up.

## Fix

It replaces the record, and removes the mark.

## Cost

None.

## Review

The tester's case was run again on real processes, and passes. Nobody has attacked the fix.
