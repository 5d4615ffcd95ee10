# WW1: A stuck deposit has no way out

Component: TypeScript client
Status: fixed
Tests: `a payment of all the coins is sped up out of its amount`, `a payment that waits can be given up, and one that is mined can't`, `a stuck deposit of all the coins is sped up and given up, and a dropped payment is shown so`

The web wallet can neither speed up nor give up a stuck deposit of all its coins.

An independent test of the web pages saw it in a browser.

## Cause

A replacement had to pay the same amount, and a cancellation was refused while the mempool had the payment.

## Fix

`speedUp` takes `amountMin`, down to which the fee may come out of the amount, and `giveUp` outbids a payment that waits. The page offers both, and says when the deposit will shrink.
A cancellation is smaller than its payment, so it must outbid the whole fee, and not only the rate.

The first two tests were seen to fail without the fix. The third repeats the first case in a browser, and passes.
