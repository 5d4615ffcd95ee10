# K9: A deposit that is double-spent after its graphs are stored ties up every operator's stake outputs for good

Status: open
Tests: `stake_outputs_come_back_once_a_deposits_double_spend_is_buried`

## How it shows

A deposit of 5,000 coins that a reorg removed kept 5 coins of each operator's.

## Cause

Quay keeps a stored plan until a spend of its deposit is buried, and a deposit that has vanished has none.

## What to try

The cure of H7 ends these plans too.
