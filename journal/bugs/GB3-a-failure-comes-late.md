# GB3: A payout that Quay rejects sometimes fails 4 s late

Component: Wallet service
Status: fixed
Tests: none

## How it showed

The script for [EX2](EX2-failed-row-paid-later.md) waits 20 s for a payout over the daily limit to fail, and once found it pending. Of 40 such payouts on 2212981f, 39 failed after 16.1 to 16.2 s, and one after 20.2 s. No answer was wrong.

## Cause

A payout is given up once its first request has expired, after 15 s and a fraction. The sender looked at 15.75 s, and next at 19.75 s. Whether the first look saw the expiry depended on Quay's clock.

## Fix

The sender also looks just after the expiry, and the slowest of 40 then took 16.1 s. That is a matter of speed, so it has no timed test.
