# TB4: A payment that was sped up is listed as dropped once for each version

Component: TypeScript client
Status: fixed
Tests: `a payment that was sped up is dropped once, and given up with all its versions`

## How it showed

An independent test sped a payment up and emptied the mempool. It gave up each of `dropped()` and paid anew, and the shop got twice the amount.

## Cause

An old version was hidden only while its replacement was on Keelchain.

## Fix

Payments with one payee, one amount and a shared coin are versions of one. The lists have only the newest, and `giveUp` marks them all. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

One more look at Keelchain in `giveUp`.
