# K20: A list of a user's finished crossings can lack some without saying so

Status: open
Tests: `a_client_notices_that_an_indexer_has_left_a_crossing_out`

## How it shows

In the test, an indexer leaves out one of five withdrawals, and the Rust client takes the list as whole.
Two hours after a crossing ends only indexers have it, and both clients take the first indexer's list.

## Cause

Nothing proves that a list is whole.

## What to try

Count crossings in each account's row, and prefer a whole answer.
