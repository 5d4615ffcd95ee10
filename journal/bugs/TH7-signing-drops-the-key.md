# TH7: TypeScript's `signWithdrawal` drops its key

Component: TypeScript client
Status: fixed
Tests: `a withdrawal is signed with the key that it is given`, `a withdrawal that is signed now and sent later uses its key`

## How it showed

An independent test signed a withdrawal with a key and sent it. The key stayed unpaid, and the same order paid again.

## Cause

The key was added to the options' type, which two calls take, and only `withdraw` read it.

## Fix

It signs the keyed action. `paymentPsbt` would have dropped a key in the same way, and refuses one. `paymentFee` and `paymentMax` take one, since a marker changes both.
The first test was seen to fail without the fix. The case that first showed it passes.
