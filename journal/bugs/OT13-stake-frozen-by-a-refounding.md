# OT13: A refounding froze the stakes of open claims

Component: founding and recovery
Status: fixed
Tests: `the_stake_of_a_claim_that_was_open_goes_back_to_its_operator`

An independent test halted Quay during a claim. Its stake of 0.0014 coin stayed in the Take connector for good.

**Cause.** The refounding had no move for a connector, and the new node knows only the new Quay's.

**Fix.** `ceremony sign` also signs each stake back to its operator, and `ceremony move` sends those as they mature, after it has written the settled deed. The test came with the fix.

**Cost.** `move` may run on for up to 145 blocks. Making the cut-off wait would have been less code, but would have frozen every balance for that day.

The first case was rerun on real processes, and passed.
