# TB3: A new `--id` pays nothing, and counts as paid

Component: wallet
Status: fixed
Tests: `a_new_id_does_not_take_an_interrupted_payment_that_had_none`

## How it showed

An independent test left a withdrawal with Ctrl-C, and then made an equal one with a new id. That printed the first one's result, and exited with 0.

## Cause

Ids were compared only if both commands had one.

## Fix

The wallet can't tell which is meant, so it sends nothing and fails. `--again` pays, and the first command still finishes its own.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
