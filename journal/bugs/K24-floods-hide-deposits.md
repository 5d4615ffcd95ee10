# K24: A flood of openings or of outputs can keep a deposit from being seen until it is opened again

Status: open
Tests: none yet

## How it shows

Reasoned. Anyone can then replay the address's first opening, which may change whether it is `fast`.

## Cause

The table of addresses evicts by age alone, and a block's arrivals are capped.

## What to try

Evict unpaid addresses first, and carry arrivals over.
