# R2: The documented recovery pays twice

Component: wallet service
Status: fixed
Tests: `a_backup_of_pending_payouts_learns_which_were_paid_and_which_cancelled`

## How it showed

A review found it by reading, and an independent test showed it as [EX3](EX3-paid-called-failed.md).

## Cause

A cancelled payout with no stored request was called `failed`.

## Fix

That file has the fix and its checks.
