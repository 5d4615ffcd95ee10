# K17: Reorgs that leave no block standing between them break the 2 hours

Status: open
Tests: none yet

## How it shows

`scenarios/check/beyond/small-every-cheat.toml` shows it. The payout still comes.

## Cause

No block took any transaction.

## What to try

Probably nothing. That argument has yet to be attacked.
