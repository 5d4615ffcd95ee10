# N224: The web wallet shows nothing of a payment that was given up, and can still be mined

Component: TypeScript client
Status: fixed
Tests: `a payment that was given up is listed for as long as it could be mined`

## How it showed

An independent review noted it in the fix of [N200](N200-given-up-and-mined.md). A user could take the payment for cancelled, and pay again from elsewhere.

## Cause

The client kept such a payment, but had no call that listed it.

## Fix

`wallet.givenUp()` lists those whose coins nothing spends, and the web wallet shows a notice for each. The test is of the call, and none is of the notice.

## Cost

One more scan on each read, while there is such a payment.

## Review

An independent tester called `givenUp()` on real processes, and only read the notice. A payment whose parent can never be mined stayed listed for good, as [N260's review](N260-payment-whose-coin-is-undone.md#review) says.
