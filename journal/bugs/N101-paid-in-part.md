# N101: `pay-csv` prints "paid" for a row of which only the first part was paid

Component: wallet service
Status: fixed
Tests: `a_payout_is_paid_only_once_each_of_its_parts_is`

## How it showed

An independent tester found it, on real processes. The operators stopped after paying 62 of a row's 88 parts. The row was printed as `paid`, and no run mentioned the 26 that had timed out.

## Cause

It looked up only the withdrawal that the request's outcome names, which is the first part.

## Fix

It looks up every part. If their states differ it prints each state with its ids.

## Cost

One read for each part. The line for a row of several parts has another form.

## Review

An independent tester reran the case on real processes. `pay-csv` named the 62 parts that were paid and the 26 that had timed out, and said "paid" only in the control.

[`ferry wallet pay-batch`](../wallet-service.md) has since replaced the script, and the tests are now its own.
