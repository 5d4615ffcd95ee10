# K33: Burying a huge withheld Sweep can make one Quay block take 10 seconds

Component: rules
Status: fixed
Tests: `budgets::the_graphs_of_a_huge_withheld_sweep_are_verified_over_several_blocks` in `quay-state`'s `bridge` tests

## How it showed

The first reviews listed it, from the project's own documents and journal.
Derived from 1 second for 50,000 coins. The test counts graphs, not seconds: the one block that buried a withheld Sweep of 512 lots verified them all.

## Cause

A spend was settled whole in one block, whatever it cost.

## Fix

If a buried Sweep has more graphs to verify than the budget for spends covers, the facts end with it and are partial. Quay verifies a budget's worth, notes how far it got, and is told of the Sweep again in the next block.
It gives the verdict at the last graph, or at the first that is bad.

## Cost

A new table. The work is the same in all, and Quay learns of no later spend or Keelchain block until it is done: some 25 of its blocks for the largest Sweep with 40 operators (derived). Requests go on meanwhile.

## Review

An independent tester read the change, and ran nothing against it. No way was found to mint without every graph being verified, or to keep the facts partial for good.
