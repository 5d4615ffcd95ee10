# EX4: A restore pays a payout that was cancelled

Component: wallet service
Status: fixed
Tests: `a_backup_of_pending_payouts_learns_which_were_paid_and_which_cancelled`, `a_payout_fails_only_once_its_key_is_closed`

## How it showed

An independent test backed up a pending payout, cancelled it, saw it `failed`, and restored the backup. It was paid within a second.

## Cause

A failure left no trace on Quay.

## Fix

A payout fails only by closing its key there, which costs two least fees. See [Payment keys](../payment-keys.md).
The first case checks in its set-up that nothing has left the account, so it was rerun with those fees allowed.

Its tests were not seen to fail for this cause. The case that first showed it passes.

Rerun on the programs of `f72f98c4`, from a copy that allows those two least fees: the restored payout stayed `failed`, and the customer got nothing. A second reader found that the copy changes only the set-up.
