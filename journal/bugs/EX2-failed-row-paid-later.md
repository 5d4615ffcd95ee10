# EX2: A key that a call was told had failed is paid

Component: wallet service
Status: fixed
Tests: `a_call_repeats_a_row_of_a_file_and_its_failure_is_final`, `a_row_that_quay_refuses_is_not_called_failed`

## How it showed

In an independent test a file's row failed on the daily limit. A call with that key was told `failed`, and paid under a new key. Running the file again paid the first key too.

## Cause

One state stood for two things: a call's failure was final, and a file's was not.

## Fix

Such a row is `stopped`, and `failed` means only that Quay has closed the key. A call that repeats a stopped row takes it over. See [Payment keys](../payment-keys.md).
That adds a state to the API, and the service leaves an interrupted file's rows until the file is run again.

The first of its tests fails without the fix, though at an earlier step than this bug's. The case that first showed it passes.
