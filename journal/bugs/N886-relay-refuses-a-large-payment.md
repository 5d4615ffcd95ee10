# N886: A relay refuses a payment from over about 1,220 coins

Component: web app
Status: fixed
Tests: `a_wallets_largest_payment_is_passed_on`

## How it showed

[Timing a wallet of 2,000 coins](../wallet-timings.md). The web wallet signed what its **Max** had offered, and then said "a body holds 262144 bytes at most".

## Cause

Wallets bound a payment by its vbytes, and relays a call by its bytes. A signature counts for a quarter in the first, and twice over in hexadecimal.

## Fix

A call may have 384 KiB. With 16 at once, that is 2 MiB more of calls for a relay to hold. Fewer coins a payment would have stopped payments that work through a node of one's own.
