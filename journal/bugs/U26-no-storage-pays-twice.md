# U26: With no storage, a retry after a crash pays twice

Status: open
Tests: `programs that share no storage pay a key once, and are all told of that payment`, `expected to fail: a Keelchain payment that is tried again with no storage is made once`

## How it showed

The guide admitted it, and a review of known issues listed it.

## Cause

The client's own storage, which by default is memory, was the only record of a payment.

## What was tried

Transfers and withdrawals take [a key](../typescript-keys.md), which needs no storage. That part is fixed.
Keelchain payments are left. A key could go in an `OP_RETURN`, but a node can't be asked for one, and a marker coin for each payment would be dust for good. Refusing to pay without a storage would break every first example, and a lost storage would still pay twice.

## Cost

`pay` and `deposit` still need a storage to survive a crash.
