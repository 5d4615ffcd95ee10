# N300: An unused nonce is called spent, so an unpaid payment counts as paid

Component: rules
Status: fixed
Tests: `five_thousand_hashed_nonces_all_land`, `requests_that_wait_days_for_approval_land_behind_any_number_of_others`, `over_months_nothing_lands_twice_and_no_fate_is_false`, "a request that waits for approval lands behind thousands of others"

## How it showed

A back end that hashed its order ids into nonces had 1,107 of 5,000 transfers rejected as spent. Of 2,500 requests that were held while others landed, 452 were.
The guide said not to sign such a payment again, and to count TypeScript's `MayHaveLandedError` as paid. The payees had nothing.

## Cause

Requests were valid for ever, so an account could forget no nonce. To bound its row it closed the lowest gap past 2,048 runs.

## Fix

[Requests expire](../expiry.md). An account forgets expired runs and closes no gap, and one that is full says so. An answer that can't be known is called undetermined, and no document or message calls it paid.
