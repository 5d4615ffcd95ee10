# OT17: A line shown as a default voted to halt Quay

Component: tests
Status: fixed
Tests: `no_example_shows_a_vote_as_a_default`

## How it showed

An independent test of the operators' tools removed the `#` from every default in `config/operator.toml`, and the operator voted for new rules.

## Cause

`# vote_for_rules = 4` was an example, in files which say that such lines are defaults.

## Fix

Both files say in words that it has no default. It cost nothing.

The first case passes on real processes. The test was written after the fix, and not run without it.
