# N341: The web wallet signs another fee than it showed

Component: TypeScript client
Status: fixed
Tests: `a payment pays no more than was reviewed, and is not signed once that is far too little`, `a Refund takes back only the deposit that is named, for the fee that was shown`, `a deposit pays the fee that was shown, and gives no wait that nobody knows`

## How it showed

An independent review raised fees between Review and Confirm. The page showed 1,540 units and paid 80,080. One Refund button also refunded every deposit that was due, with no fee shown.

## Cause

The review and the payment each asked the node for a rate.

## Fix

`pay`, `giveUp` and `speedUp` take a `feeMax`, and `refund` a rate and an outpoint. The page passes what it showed, and reviews again if that is no longer enough.
