# N885: `all` fails in a wallet with over about 1,730 coins

Component: wallet
Status: fixed
Tests: `all_spends_the_largest_coins_that_fit_in_one_transaction`, and "a wallet with more coins than a transaction holds is told so"

## How it showed

[Timing a wallet of 2,000 coins](../wallet-timings.md). `pay all` ended with "the transaction has 115171 vbytes, over the limit of 100000", after words that blamed an earlier payment.
The TypeScript client already took the largest 1,700. But by its code, a larger amount was refused as more than the whole balance, which it wasn't.

## Cause

The command line put every coin in one transaction.

## Fix

It takes the largest 1,700 too, and says that the rest need another payment. The client's refusal names the limit.
