# N108: The TypeScript `resume()` reports a payment that landed as rejected

Component: TypeScript client
Status: fixed
Tests: `a payment that may have landed in a dropped block is not called rejected`, `it is confirmed if any node still proves its outcome`, `it is rejected only once its nonce is shown to be unspent`

## How it showed

An independent tester found it, on real processes. A payment's answer was lost, and the program resumed after its relay had dropped that block. It got `RejectedError`, though the payee had the coins.

## Cause

A node that no longer has the block says only that the nonce is spent. The wallet passed on every such "no" as a rejection. The web wallet and `pay-csv` each had a check of their own.

## Fix

When `resume`, `resend` or `submit` is told no for a payment, it reads the nonce at the newest block that any node shows. Unspent, it is a rejection. Spent, it asks every node for the outcome, and without one throws `MayHaveLandedError`.
If the nonce can't be read, the request stays unanswered. The web wallet's own check is gone.

## Cost

Such a rejection takes up to two more rounds of calls to every node. A request that had only just been signed was not checked, until [N131](N131-lost-answer-then-no.md) and [N175](N175-first-attempt-rejected.md).

## Review

An independent tester reran the case, and `resume` gave `MayHaveLandedError`. It found a way round: `send` itself still throws `RejectedError` for a payment that landed, if its node drops the block while that one call is trying again. That showed 4 times of 4, with a relay that keeps few blocks.
