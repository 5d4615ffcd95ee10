# N262: A payment that is made anew can still be mined beside the one that was given up

Component: TypeScript client
Status: fixed
Tests: `a_payment_whose_coin_is_only_in_the_mempool_can_be_cancelled`, `a payment whose coin is only in the mempool is excluded by the next`, `payments in place of two that were given up spend a coin of each`

In TypeScript the fix below has given way to [one rule](../typescript-payments.md), which also ends the cases that it left.

## How it showed

An independent tester had a payee paid twice in two ways, each in 2 runs of 2. On the command line, a reorg had put the old payment's coin back in the mempool. In TypeScript, two payments to one address were given up, and only the second was made anew.

## Cause

Both are what [N200](N200-given-up-and-mined.md) left. Wallets spend only confirmed coins, and went on with another if the old one wasn't. TypeScript always took the first payment's coin.

## Fix

Both wallets refuse to pay that address while such a coin is in the mempool. TypeScript prefers the coin of the payment that had the same amount, as the command line does.

## Cost

A wait of one block. Of two payments to one address, a wallet can't know which is meant by a third amount, so it excludes the first.

## Review

An independent tester reran both cases on real processes, and each payee was paid once. The command line checked only after it had chosen its coins, so a `pay` that straddled the awaited block still paid twice: in 2 runs of 2 with a proxy, and 2 of 12 by plain retrying. By reading, TypeScript has no such window.

## Since

The command line no longer gives a payment up by a mark. It [cancels it, and pays that address nothing until the cancellation is buried](../replacing-payments.md), which closes the costs above.
