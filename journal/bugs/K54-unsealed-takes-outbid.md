# K54: With sealed Takes off, bribed miners can steal lots, and small lots at a profit

Status: open
Tests: `a_bribe_over_the_bumps_steals_no_lot_whose_take_needs_no_seal`

## How it shows

The first reviews listed it, from the project's own documents and journal.
A bribe of 20 coins against its Challenge steals a lot of 100, past three honest operators and a watcher. A bribe of one coin doesn't.
A fee floor above the operators' bumps does the same, and for lots under about 10 coins that pays (derived).

## Cause

Bumps are bounded, and a miner can always be offered more.

## What to try

For small lots, a least stake when Takes are unsealed. Above that, only the seal helps.
