# N580: An operator with only tiny coins panics when batches are neglected

Component: rules
Status: fixed
Tests: `a_slice_of_seeds_keeps_every_promise_while_sequencers_are_replaced`

## How it showed

Seed 25 of the simulation with `--replacing` panicked in a subtraction.

## Cause

Before cutting its largest coin into pieces, the operator took off a margin that could be more than the coin.

## Fix

Such a coin is not cut.

## Cost

None.
