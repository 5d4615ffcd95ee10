# K39: Quay's state, and indexers' tables, grow for good

Status: open
Tests: none yet

## How it shows

Accounts, rosters, stake trees, orphaned plans and dust are never removed. A GiB costs a leader about 2 coins (derived).

## Cause

State is priced and not capped.

## What to try

Cache only the rosters in use, and end orphaned plans. Accounts must keep their nonces.
