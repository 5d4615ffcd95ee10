# K73: The audit excused late withdrawals that an honest operator could have paid

Component: tests
Status: open
Tests: none for what is left. For the rest, `promise_3_is_judged_by_each_withdrawals_own_amount`, `promise_3_holds_while_operators_restart_in_turn`, `a_late_withdrawal_fails_the_run_though_no_operator_was_live`

## How it showed

An independent review read the rule. Operators that restarted one after another, or that each held less than a full batch, could leave any withdrawal unpaid and the run still passed.

## Cause

The audit looked for a single operator that was sound for all 12 blocks and could have paid the largest batch. It counted the other late withdrawals, and nothing limited the count.

## Fix

At each moment up to the deadline, any seated, sound operator that holds more than the withdrawal's own amount will do. `ferry bench` also fails a run in which `withdrawals_late_excused` isn't 0,
so an operator that ties up its own coins no longer passes.

Eighteen scenarios set a limit on that number, each with its reason. In seventeen, the faults leave no honest operator, no quorum or no way to Keelchain for 8 blocks or more. `thin-operators` starts with too few coins.
A limit is about the traffic of the outage and of the 12 blocks before it, with room to spare: it was worked out, not measured. Shorter outages get none, since the 12 blocks should absorb them.

The test of `ferry bench` passes.

When a refusal for lack of room is believed is a separate rule, in `books/room.rs`, and this change leaves it alone.

## Cost

None to a bridge. A scenario's limit is written for its own load, so `--load` may need a higher one.

## Changed tests

The audit and the verdict of `ferry bench` only became stricter. No existing limit of a scenario changed.

## Review

An independent review compared the old rules with the new by reading, and found nothing that failed before and passes now. It did not measure the scenarios' limits.

## Pauses of the machine

They were left out of every wait, however long. A run now fails if they come to over 20 s, the longest stall that the audit allows. `a_pause_that_could_hide_a_stall_fails_the_run` stops every process for 23 s.

## What is left open

The 18 scenarios' limits on excused withdrawals were worked out. [Eight have been measured once](../runs/scenarios-under-rules-4.md#excused-withdrawals), and most are far looser than they need be. None was tightened.

## Where it stands

Tightening those limits was not reached.
