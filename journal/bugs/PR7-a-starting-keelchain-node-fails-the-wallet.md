# PR7: A Keelchain node that was starting failed the wallet

Component: node runtime
Status: fixed
Tests: `a_node_that_is_starting_is_passed_over`

## How it showed

An independent test, which tried other projects' bugs on ours, had the first of two nodes answer error -28, as a starting Bitcoin Core does. Every `ferry wallet pay` failed.

## Cause

Any JSON counted as the answer. Only the comparison of heights moved on, and a command had ended by then.

## Fix

That error counts as no answer, alone or anywhere in a batch, so the next node is asked.

## What was run

The test was seen to fail without the fix. The first case was rerun on real processes: it failed before the fix, and passes.
