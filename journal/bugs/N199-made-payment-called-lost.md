# N199: `status` says that a payment will never be made, though a replacement has made it

Component: wallet
Status: fixed
Tests: `a_replacement_with_its_change_first_has_made_the_payment`

## How it showed

An independent tester found it in the fix of [N148](N148-two-commands-one-txid.md), with no fault. An outside wallet raised a fee and put the change first, as BIP 69 may. The user was led to pay twice.

## Cause

Only the first outputs were compared.

## Fix

A payment is made if the buried spend of its coins has each of its outputs but the change. If not, `status` says what that spend did pay, since a fee may have been raised out of the amount.

## Cost

None.

## Review

An independent tester reran the case on real processes, and it passes, as does its control.
