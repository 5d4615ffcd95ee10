# K67: The first trust row asks more of its honest operator than the brief does

Component: operator
Status: open
Tests: `a_newcomer_that_is_the_only_honest_operator_is_repaid_from_older_lots` (expected to fail; shared with K3)

## How it shows

The first reviews listed it, from the project's own documents and journal.
It must be one of each lot's own operators.

## Cause

See K3.

## What to try

Restore the brief's words as far as H1 and K3 allow.

## Where it stands

A fix was not reached.
