# WW4: A dropped payment shows as sent

Component: TypeScript client
Status: fixed
Tests: `each payment is listed as it stands, and stays listed once it is settled`, `a stuck deposit of all the coins is sped up and given up, and a dropped payment is shown so`

The web wallet shows a dropped Keelchain payment as sent, and keeps no record of one that is given up.

An independent test of the web pages saw it in a browser.

## Cause

The page listed no Keelchain payments, and the notice of success outlasted the payment.

## Fix

`wallet.sent()` gives each payment's state, and storage keeps the last 100 that have ended, with the fee of any cancellation. Activity lists them, deposits that were given up included. The notice goes once its payment is dropped.

The first test fails without the fix only for lack of that call. The second repeats the first case in a browser, and passes. The list belongs to one browser, so a restored wallet starts with none.
