# EX8: After a clean stop, the data isn't in the database's file

Component: wallet service
Status: fixed
Tests: `a_backup_of_pending_payouts_learns_which_were_paid_and_which_cancelled`

## How it showed

An independent test stopped the service, and moved its file. It held 4,096 bytes, and a customer's deposit then had no reference.

## Cause

No command closed its connections, so SQLite's last checkpoint raced with the exit.

## Fix

Every command that opened the database checkpoints and closes it, and fails if it can't. The reference says how to put a backup in place.

Its tests were not seen to fail for this cause. The case that first showed it passes.
