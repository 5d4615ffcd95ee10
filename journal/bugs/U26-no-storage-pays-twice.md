# U26: With no storage, a retry after a crash pays twice

Component: TypeScript client
Status: fixed
Tests: `programs that share no storage pay a key once, and are all told of that payment`

## How it showed

The guide admitted it, and a review of known issues listed it.

## Cause

The client's own storage, which by default is memory, was the only record of a payment.

## Fix

Transfers and withdrawals take [a key](../typescript-keys.md) that Quay keeps, and `pay` and `deposit` one that [Keelchain keeps](../keelchain-keys.md). Neither needs a storage.
The marker was at first turned down as dust for good. That is still its cost, and paying twice is worse. The last two tests were seen to fail without it.

Two calls with no key and no storage are two payments, since nothing tells them from two that are meant.
