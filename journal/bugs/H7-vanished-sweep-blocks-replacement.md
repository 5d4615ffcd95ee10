# H7: A signed Sweep whose deposit a reorg removed blocks the fourth replacement of a sequencer for good

Status: open
Tests: `a_deposit_that_was_double_spent_blocks_no_replacement`, `nor_does_one_that_is_held_back_after_a_reorg`

## How it shows

One reorg of one block, and a deposit of 0.001 coin, are enough. A month later the vote is still refused with `WouldStrand`.

## Cause

The deposit and its Sweep could still be mined, so `rosters_in_use` keeps the old seal, and nothing can be spent to rule that out.

## What to try

Stop minting for such a Sweep after two weeks, and first have the old seal sign a transaction that returns its lots to the deposit addresses.
