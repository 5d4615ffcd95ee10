# K74: The second checker takes any read that fails under heavy load for a lawful refusal

Status: open
Tests: `test_a_read_that_failed_under_load_is_not_taken_for_a_refusal` (expected to fail), and the other four in `scripts/checker/test_promises.py`

## How it showed

An independent review found four excuses in `scripts/checker/`. Three are gone.

## Cause

The record doesn't say why a read failed, so the checker can only ask whether a refusal was possible then.

## Fix

- A late withdrawal is judged as in the audit: by its own amount, and by whether some operator could pay at each moment.
- A request that landed with no answer used to end all checks of its accounts. Their balances must now lie within what that request could have moved.
- Promise 4 is checked on each branch that was ever Keelchain's best.

Each has a test that fails on the old checker. `scripts/check` runs them. None has been tried on the record of a real run.

What remains needs the load's clients to record each failed read's error. That has not been tried.

## Cost

The check of promise 4 reads the chain once more for each reorg.

## Changed tests

`never_lost`, `balances` and `earned` only became stricter.

## Review

An independent review compared the old rules with the new by reading, and found nothing that failed before and passes now.
