# N282: The web wallet goes on inviting a payment that was made anew, if a reorg undid the stranger's coin that it had spent

Status: fixed
Tests: `a payment from a stranger's undone coin is not offered again once it is made anew`

## How it showed

An independent tester found it in what [N269](N269-holes-in-three-wallet-fixes.md) left, in 2 runs of 2. Twenty blocks after the payee had been paid, `givenUp()` still listed the old payment.

## Cause

Nothing ever spends such a coin, and the wallet knows nothing of a stranger's parent.

## Fix

An equal payment that can't exclude the old one takes it off that list. The notice no longer says that the two always exclude each other.

## Cost

If it is made anew for another amount, the notice stays. The record stays in storage either way.
