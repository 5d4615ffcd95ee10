# N264: Two equal `ferryd lender send` at once both report one payment

Component: node runtime
Status: fixed
Tests: `a_second_run_takes_up_a_payment_only_once_the_first_has_ended`

## How it showed

An independent tester saw it in 3 runs of 5. By reading, `ferryd operator withdraw` did the same.

## Cause

The second took the first's note for that of an interrupted run. The lock that [N161](N161-two-commands-at-once.md) gave `operator send` was left to each caller.

## Fix

`Unreported::read_or_keep` takes the lock itself, so the second command fails. The test uses its new form, and so could not be run on the old code.

## Cost

None.

## Review

An independent tester ran two equal `lender send` at once, five times on real processes. Each time one paid and the other failed. `operator withdraw` was only read.
