# N64: The web wallet says nothing of a payment that ends while its user is on another page

Component: web app
Status: fixed
Tests: `a payment that ends while its user is on another page is reported when they return`

## How it showed

A review of [W6](W6-reload.md)'s fix stalled a payment in a browser, went to the **Bridge** page, and let the payment land. Back on the wallet's page there was no word of it, and nothing stood in the way of a second.

## Cause

The call that was waiting gave its result to a form that no longer existed, and forgot the request as if the user had been told. Locking the wallet removes the form too.

## Fix

When the wallet's page goes, it calls the new `Wallet.abandon`. That wallet then forgets no request, so the next one finds it unanswered and reports it, as after a reload.

## Cost

A request that was rejected meanwhile is sent once more on the user's return, and may then land. The page says which.

## Review

An independent review read the fix, and found no fault. Each visit to the page makes a new wallet, and both wallets read their requests from storage at each use, so neither overwrites the other's.
