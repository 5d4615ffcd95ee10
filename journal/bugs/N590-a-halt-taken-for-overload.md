# N590: Quay takes the backlog of a fault for overload

Component: sequencer and consensus
Status: fixed
Tests: `nor_does_a_halt_after_which_the_first_views_fail`, `nor_when_views_fail_for_half_a_minute_and_every_client_tries_this_door`, `nor_by_a_sequencer_that_starts_after_a_halt_and_is_given_its_backlog_at_once`, `three_sequencers_run_as_twins`

## How it showed

With [one budget](../one-budget.md), three fault tests at 500 transfers a second each failed now and then, because a transfer was refused as overloaded: after a halt, after a restart from a backup, and while equivocating leaders made views fail for 9 s.

## Cause

The governor set a budget once requests had waited long and 512 were at its own door. That was meant as a twelfth of a backlog of 6,000. But in a stall clients try every door, so each soon holds the whole backlog, and one second of that load was enough.

## Fix

A long wait is no evidence of load. The backlog over the wait is (Little's law). The governor now counts the users' work in all of its queues, where a request is once however many doors it went to, and sets no budget if that comes to less than the least budget would let in.

Under a heavier load, waits count from the end of the last halt, which is three seconds in which no view ended.

## What failed

That second rule was our first fix, alone. It covered one of the three faults: a sequencer that has just started has seen no halt, and views that fail do end.

## Not built

A fixed backlog of one full block, 13 s of work, is simpler. But 8 cores carry about 2 s of users' work a second, so a mild overload there would reach waits of 6 s before anything was done (derived).
