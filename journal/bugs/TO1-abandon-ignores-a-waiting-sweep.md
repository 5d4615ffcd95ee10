# TO1: `--abandon 0` left a whole deposit in the old vault

Component: founding and recovery
Status: fixed
Tests: `abandoning_nothing_leaves_no_deposit_to_an_old_sweep`, `abandoning_nothing_leaves_no_payout_that_a_missing_operator_offered`

An independent test halted Quay with a signed Sweep in the mempool, and tripled fees. `move` and `accept` passed with `--abandon 0`. The Sweep was mined after the cut-off, and its 7 coins were lost.

**Cause.** Any `--abandon` ended the wait for old Sweeps, and the limit counted only lots.

**Fix.** It also counts every deposit of a Sweep that could still be mined, and of an Unsweep that has yet to be. `move` waits while those would pass the limit, `accept` refuses, and `show` prints them. The test came with the fix.

The same test named a sibling. A missing operator's Payout could be mined after its withdrawals had been returned, so that the operator paid them for nothing. Those count too.

**Cost.** A depositor who never takes its Refund keeps the books open until members name its amount.

The first case was rerun on real processes, by the new guide, and passed.
