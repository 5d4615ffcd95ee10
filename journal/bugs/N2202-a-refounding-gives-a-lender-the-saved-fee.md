# N2202: A refounding gave a lender what a cheaper Sweep had saved

Component: founding and recovery
Status: fixed
Tests: `a_lender_gets_none_of_the_fee_that_a_cheaper_sweep_saved_its_depositor`

An independent review read it. If an advance deducted one Sweep's fee and a cheaper one was mined after the halt, the lender got the difference, which Quay gives to the depositor.

**Cause.** The refounding has its own copy of the rule for mints, and only Quay's was changed.

**Fix.** It splits the mint in the same way. The test compares its balances with Quay's own.
If a deep reorg undoes such a mint, the lender is still charged for the difference, which no row records by then.
