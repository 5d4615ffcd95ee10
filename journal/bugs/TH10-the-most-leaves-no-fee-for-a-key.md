# TH10: TypeScript's `withdrawalMax` leaves nothing for a key's fee

Component: TypeScript client
Status: fixed
Tests: `the largest withdrawal leaves the fee of its key`

## How it showed

An independent test withdrew that amount with a key, as the guide says to, and was rejected for want of 100 units.

## Cause

It took one least fee off the balance, and a keyed request costs two.

## Fix

It takes the `key` too. The test was written with the fix. The first case gives it no key, so that was not rerun.
