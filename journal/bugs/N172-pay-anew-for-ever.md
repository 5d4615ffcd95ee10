# N172: `status` tells its user for good to pay anew a payment that was made anew

Component: wallet
Status: fixed
Tests: `a_payment_from_the_change_of_one_that_was_replaced_ends_with_that_version`

## How it showed

An independent tester found it in the fix of [N197](N197-declined-payment-sent.md), on real processes. A reorg dropped a payment and another that spent its change, and the user made both anew.

## Cause

A payment is forgotten once a spend of its coins is buried, and the second one's coin never came to exist.

## Fix

Once a payment can never be mined, those that spend its change and were given up are forgotten with it. The advice is now to pay anew only if that hasn't been done.

## Cost

None. A payment that is given up only after its parent was forgotten is still shown for good, with the new advice.

## Review

The tester's case was run again on real processes, and passes. Nobody has attacked the fix.
