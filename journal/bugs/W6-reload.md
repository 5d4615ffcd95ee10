# W6: After a reload the web wallet hides a payment that it is still sending

Component: web app
Status: fixed
Tests: `a payment that was interrupted by a reload is not made twice unawares`, `a payment that had no answer, and is then turned down, is reported`, `until then that payee is not paid again, though others are`

## How it showed

An independent review stalled a payment and reloaded the page. Nothing was shown, so the user paid again, and both landed. How a resent request ended was never shown either.

## Cause

The notice waited for a resend to time out, and the results of resends were thrown away.

## Fix

The page lists each unanswered request straight from storage, and then says whether it was made, was turned down, or can't be known. One that was made stays in storage, and blocks its payee as in [W1](W1-two-rejections.md), until the user dismisses it.
"Don't repeat the payment" is shown only while a request is unanswered.

## Cost

One more press before paying that payee again.

## Review

An independent review got the same silence by going to another of the app's pages: see [N64](N64-another-page.md). Switching between the wallet's own tabs is safe, as they stay mounted.
By reading, a second browser tab can't pay that payee meanwhile, but may be the only one to show that a request was turned down. No existing test was changed.
