# TI2: After a refounding, payouts that b1c5baa3 made were paid again

Component: rules
Status: fixed
Tests: `a_refounding_keeps_the_nonces_of_payouts_that_had_no_key`

An independent test paid a file under b1c5baa3, upgraded, refounded, and ran the file with a new database. It paid everything again.

**Cause.** Only the account's run of old nonces tells a new database that it lacks such payouts, and a refounding dropped it.

**Fix.** The run is inherited, so the database refuses until it is told `--forget-old-keys`. The old database still can't follow to the new bridge. The test came with the fix.

The first case was rerun on real processes, and passed.
