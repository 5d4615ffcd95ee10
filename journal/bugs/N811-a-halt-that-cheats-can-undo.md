# N811: One sequencer can undo the halt before a refounding, and withdraw a balance twice

Component: founding and recovery
Status: fixed
Tests: none: it was shown by hand, and the fault was in the runbook

## How it shows

An independent review found it. With 4 sequencers, two were stopped and the state was saved. One of the two started again, and a user withdrew 8 coins, which an honest operator fronted. The user had the 8 coins on the new bridge too, and the operator lost them.

## Cause

The runbook said to stop sequencers until fewer than a quorum run. A cheat only pretends to stop.

## Fix

At most 5 of 12 may run when the state is saved, and none after a fork. No command can check that, but such a Payout shows in `ceremony show` as unbacked credit.
