# CN15: A Keelchain payment that was displaced counts as made

Component: TypeScript client
Status: fixed
Tests: `a payment whose coin another program spends is dropped, unless that makes the same payment`, `a payment through a node that lacks an equal, buried one is not taken for that`

## How it showed

An independent test paid 5 coins through a node that lacked the wallet's buried payment of 1 coin to the same shop. The shop kept 1, and `dropped()` stayed empty.

## Cause

Any rival that paid the same script was taken for the same payment at a higher fee.

## Fix

The amount must be equal too. That alone was not enough: with equal amounts the wallet built the very same transaction again. So it remembers the txids of its last 1,000 buried payments, never makes one anew, and takes none for a replacement.
Counting only the wallet's own replacements was rejected: a fee bump by an outside signer would then read as dropped, and be paid again. The tests were seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

Up to 67 KB of storage. If a second device, with another storage, pays the same amount to the same address from the same coin, nothing tells that from a fee bump, and it counts as the payment.
