# N821: An id with leading zeros is paid once by a call, and again by a file

Component: wallet service
Status: fixed
Tests: `an_id_with_leading_zeros_is_one_key_in_a_file_and_in_a_call`

## How it showed

An independent review paid the key `00101` through the service. `pay-batch` then took the row `00101` for a new id, and paid it with `--again`. In the other order nothing would have warned. It was never released.

## Cause

Only the reader of files dropped the zeros.

## Fix

The database finds every payout by its key without them, and keeps the first spelling for answers. Refusing such keys in calls would have failed one in a few hundred short random ones.
