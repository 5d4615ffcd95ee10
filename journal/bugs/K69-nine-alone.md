# K69: The promise against nine sequencers with no operator was weakened

Component: operator
Status: open
Tests: `nor_one_whose_sweep_is_mined_but_not_buried`, `a_forged_snapshot_costs_no_operator_its_own_coins` (expected to fail; shared with K50 and K45); `quay_captured_an_honest_operators_bond_is_taken`, `twelve_sequencers_take_a_lot_when_no_operator_is_live` (expected to fail)

## How it shows

The first reviews listed it, from the project's own documents and journal.
They can have an operator front a false mint, and deceive one with an empty disk. They can also take an honest operator's bond, and a lot when no operator is live.

## Cause

See H10 and K50.

## What to try

Restore it as those are fixed.

## Where it stands

A fix was not reached. It waits for those of [K45](K45-empty-disk-trusts.md) and [K50](K50-false-mint-fronted.md).
