# W1: The TypeScript wallet forgets a rejected payment when another takes its nonce

Component: TypeScript client
Status: fixed
Tests: `nor when a payment to someone else was rejected after it`, `until then that payee is not paid again, though others are`

## How it showed

An independent review had payments to two payees rejected in turn, and then landed a kept copy of the first. Trying both again paid the first payee twice, and raised the error for the second.

## Cause

The wallet stored one payee for each nonce, and erased even that when it sent the next request. It also looked only at rejected requests, not at unanswered ones, before it signed.

## Fix

All three wallets now follow one rule: a signed payment is remembered until its outcome is proven and has been given to whoever asked, and meanwhile it is not made again unasked.

In `rejections.ts` every payee of a nonce is kept until some request with that nonce has a proven outcome. If the nonce is spent otherwise, each of them is blocked until its own error is dismissed.
The list no longer drops its oldest entries. A payee with an unanswered request gets `UnansweredError` until `resume` has said what came of it. Calls that are under way together on one `Wallet` are not held up.

## Cost

One more class of error. A payee that shared the nonce and was not paid must be dismissed too. The list grows by one entry for each payee that is rejected, until the nonce lands.

## Review

An independent review broke it for payments to one payee that are under way together: see [N66](N66-one-payee-two-payments.md).
After that fix it ran 4,000 random schedules against a stand-in for Quay, with two wallets on one storage, lost answers, false rejections and kept copies. None paid twice, and 147 did without the fix. Two real browser tabs were not run. No existing test was changed.
