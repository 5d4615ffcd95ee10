# K74: The second checker takes any read that fails under heavy load for a lawful refusal

Component: tests
Status: fixed
Tests: `test_a_read_that_failed_under_load_is_not_taken_for_a_refusal`, and the others in `scripts/checker/test_promises.py`

## How it showed

An independent review found four excuses in `scripts/checker/`.

## Cause

The record didn't say why a read failed, so the checker could only ask whether a refusal was possible then.

## Fix

- A late withdrawal is judged as in the audit: by its own amount, and by whether some operator could pay at each moment.
- A request that landed with no answer used to end all checks of its accounts. Their balances must now lie within what that request could have moved.
- Promise 4 is checked on each branch that was ever Keelchain's best.
- The record says whether a read failed because the nodes said that they are overloaded. No other failure is excused, and that one only under the old conditions.

Each has a test that fails on the old checker. `scripts/check` runs them. No record of a real run with refused reads has been checked since.

## Cost

The check of promise 4 reads the chain once more for each reorg. Records of earlier runs can't be read any more.

## Changed tests

`never_lost`, `balances` and `earned` only became stricter.

## Review

An independent review compared the old rules with the new by reading, and found nothing that failed before and passes now.

An independent tester read the record of why a read failed, and ran the second checker's unit tests. It excuses no read that it didn't excuse before.
