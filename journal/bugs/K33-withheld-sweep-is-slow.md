# K33: Burying a huge withheld Sweep can make one Quay block take 10 seconds

Status: open
Tests: `budgets::the_graphs_of_a_huge_withheld_sweep_are_verified_over_several_blocks` in `quay-state`'s `bridge` tests, expected to fail

## How it shows

The first reviews listed it, from the project's own documents and journal.
Derived from 1 second for 50,000 coins. The test counts graphs, not seconds: the one block that buries a withheld Sweep of 512 lots verifies them all.

## Cause

All of its graphs are verified in that block.

## What to try

Verify them as a task across blocks.
