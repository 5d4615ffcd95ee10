# U11: A lying indexer hides a payment for good while the honest one is away

Component: TypeScript client
Status: fixed
Tests: `a payment that is hidden while the honest indexer is away is given when that returns`

## How it showed

[The design](../proven-payments.md) admitted it, and a review of known issues listed it.

## Cause

The cursor moved on the word of whoever answered, and nobody looked behind it.

## Fix

[The list of payments](../proven-payments.md#whole-lists) notes each absent indexer in the cursor. When that one returns and proves more payments than were given, the call throws a `MissedPaymentsError` with a cursor from before them. The test was seen to fail. It was not run on real processes.

## Cost

About 100 characters of cursor for each absent indexer. After that error the caller must skip the requests that it has. A payment in a block that no honest indexer has can still be hidden.

## Since rules 5

Quay [counts each account's payments](../payment-counts.md), so the cursor never passes a hidden one. The notes in the cursor and `MissedPaymentsError` are deleted. For payments that no count covers, an honest indexer must be up to date when they are read.
