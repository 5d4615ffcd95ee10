# EX3: The steps for a restore call paid payouts failed

Component: wallet service
Status: fixed
Tests: `a_backup_of_pending_payouts_learns_which_were_paid_and_which_cancelled`, `each_key_is_paid_once_or_never_and_every_final_answer_is_true`

## How it showed

An independent test restored a backup from the middle of 5,000 payouts, and cancelled those that the statement showed as paid, as the reference said. They became `failed`, and 5,000 orders made up to 10,000 payments. A review had found it by reading, as R2.

## Cause

A row with no request was taken for proof that none had been made. A later copy had made one.

## Fix

[Payment keys](../payment-keys.md), which also has the cost. The steps are deleted.

Its tests were not seen to fail for this cause. The case that first showed it passes.
