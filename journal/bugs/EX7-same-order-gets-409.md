# EX7: A withdrawal that a file paid gets 409 for the same order

Component: wallet service
Status: fixed
Tests: `a_call_repeats_a_row_of_a_file_and_its_failure_is_final`

## How it showed

An independent test paid one row by `pay-batch`, and then ran the guide's back end, which failed on every run.

## Cause

The file stored its own cap on the fee in the order, and a call compared that too.

## Fix

The cap is left out when either side is a file. The first call that repeats a row sets the cap that later calls must match.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
