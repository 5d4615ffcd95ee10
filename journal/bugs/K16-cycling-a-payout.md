# K16: Twelve or more cheating operators that know when blocks come can take turns to keep a Payout out

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

Each is only barred for 24 blocks.

## What to try

Charge the bond of one that does it to a batch that has been cycled before.
