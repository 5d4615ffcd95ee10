# N198: Nothing says that Keelchain has dropped a deposit whose waiting was ended by Ctrl-C

Component: wallet
Status: fixed
Tests: `status_shows_a_dropped_deposit_whose_command_was_interrupted`

## How it showed

An independent tester found this remainder of [K41](K41-dropped-deposit.md), in 4 runs of 4. After Ctrl-C and a restart of Keelchain's node, neither `status` nor the next `pay` spoke of the deposit. No coin is lost.

## Cause

Only payments whose results had been printed were looked at.

## Fix

`status` shows an interrupted payment that is dropped, or whose coins something else has spent. A new payment warns of a dropped one before it asks. Neither sends it: its own command, run again, does.

## Cost

Two more calls to Keelchain for each interrupted payment, until its command is run again. A new payment only warns, and may spend its coins; `status` then says so.

## Review

An independent tester reran the case on real processes, and it passes. When a later `pay` took the deposit's coin, it warned, `status` showed the drop, and `deposit`, run again, said that nothing was paid and then paid once.
