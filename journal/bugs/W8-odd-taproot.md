# W8: A withdrawal to a taproot address that is no point makes the account unreadable in TypeScript

Component: web app
Status: fixed
Tests: `an old withdrawal to a taproot address that is no point leaves the wallet usable`, `a withdrawal to a taproot address that is no point is refused, here and by Quay`

## How it showed

An independent review withdrew to such an address from the command line. The account's withdrawals then threw, and the web wallet called the node a liar.

## Cause

Quay pays any 32 bytes as taproot, and the library that wrote the address checks that they are a point.

## Fix

`addressOf` writes a taproot script straight to bech32m, and the web wallet does not look for such a payout in the mempool. Quay and both wallets now refuse such an address, so only old withdrawals have one.

## Cost

None.

## Review

An independent review read the fix and found no other script that Quay pays and the client can't write. It left the command line as it is: the payee chose that address, and the tests make their withdrawal with it. No existing test was changed.
