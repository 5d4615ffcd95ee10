# TJ6: `paymentFee` throws for a key that is paid

Component: TypeScript client
Status: fixed
Tests: none of its own, since [payments on Keelchain take no key](../keelchain-keys.md#taking-the-keys-off)

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. A program that asks for the fee first, as the guide says, never reached `pay` after a crash.

## Cause

Only `pay` looked for the marker.

## Fix

`paymentFee` gives 0 for a used key, and `paymentMax` what it paid. The test failed at an earlier step without the fixes. The case that first showed it passes.
