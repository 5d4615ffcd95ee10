# K75: The simulation still excuses a late payout after a lost mempool, and a stuck deposit or leaver after any fault or cheat

Status: open
Tests: `one_lost_mempool_excuses_no_late_payout` (expected to fail), `one_reorg_excuses_no_late_payout`, `a_thin_wallet_that_holds_a_batch_excuses_no_late_payout`, `operators_that_pause_in_turn_excuse_no_late_payout`

## How it showed

An independent review listed the conditions under which the simulation's books stop checking a deadline.

## Cause

Each deadline restarted at any disturbance, and two were off altogether in seeds with thin wallets.

## Fix

- One reorg no longer restarts a payout's 12 blocks.
- They run in every seed while, in each block, some seated honest operator is live and holds a batch's worth. Newcomers and rotated keys count, and it need not be the same one throughout.
- Founders' stake outputs are checked in seeds with thin wallets too. This and the newcomers have no test of their own.

That found N29 and N30.

These remain, and removing them has not been tried:

- A lost mempool or a second reorg restarts the 12 blocks. Any reorg restarts the deadlines of Voids, Refunds, Escapes and stake outputs.
- Newcomers' stake outputs are not checked.
- A deposit counts as stuck only after 42 blocks in which no node had a fault.
- A leaver may wait for ever if anyone cheats, or if wallets are thin.
- An Escape has no deadline above 30 times the normal fees.

## Cost

None to a bridge.

## Changed tests

The books only became stricter.

## Review

An independent review compared the old rules with the new by reading, and found nothing that failed before and passes now. Two seeds were still played by the old rule. That switch is gone: see N29 and N30.
