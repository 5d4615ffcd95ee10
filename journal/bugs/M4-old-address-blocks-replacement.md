# M4: A least deposit to an old address that only cheats can sweep blocks the fourth replacement of a sequencer

Status: open
Tests: `m4_the_least_deposit_to_an_old_address_blocks_no_replacement`

## How it shows

A week after the whole vault had moved, the vote was refused with `WouldStrand`. No reorg is needed.

## Cause

The deposit's stored plan keeps the old seal in use, and only operators of the address's roster can sweep it again.

## What to try

The cure of H7, or to stop counting a plan whose deposit has long been refundable.
