# K78: Some tests pass only while a flaw stands

Status: open
Tests: none yet

## How it shows

Those on real processes, and a few in memory, still assert the thefts of K46 and K54. One test each of K46, K51, K52, K56 and K63 has been turned round: it checks
the same steps, ends by asserting what should hold, and is expected to fail there.

## Cause

They were written to show the trust table's rows.

## What to try

Turn each round with its fix.
