# K24: A flood of openings or of outputs can keep a deposit from being seen until it is opened again

Status: open
Tests: `a_flood_of_free_openings_hides_no_deposit`

## How it shows

The first reviews listed it, from the project's own documents and journal.
With room for 4 addresses, 4 free openings evict a user's, and Quay never sees its deposit. Production has room for 500,000.
The flood of outputs is reasoned. So is this: anyone can then replay the address's first opening, which may change whether it is `fast`.

## Cause

The table of addresses evicts by age alone, and a block's arrivals are capped.

## What to try

Evict unpaid addresses first, and carry arrivals over.
