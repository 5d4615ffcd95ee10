# K16: Twelve or more cheating operators that know when blocks come can take turns to keep a Payout out

Status: open
Tests: `twelve_cheats_that_cycle_a_payout_dont_make_it_late`

## How it shows

Just before each block one cheat outbids the honest Payout, and evicts its own by spending the funding. Twelve keep a withdrawal unpaid for 12 blocks, and ten don't. It is paid once they run out.

## Cause

Each is only barred for 24 blocks.

## What to try

Charge the bond of one that does it to a batch that has been cycled before.
