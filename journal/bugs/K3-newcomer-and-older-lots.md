# K3: A newcomer can be repaid from an older lot only after a migration, which any of the lot's signers can refuse

Status: open
Tests: `a_newcomer_that_is_the_only_honest_operator_is_repaid_from_older_lots`

## How it shows

If the only honest operator joined later, the older lots are frozen.

## Cause

The newcomer's key is in none of that lot's scripts.

## What to try

Probably nothing: what a stranger to the lot could do with the seal, the sequencers could do alone. That argument has yet to be attacked.
