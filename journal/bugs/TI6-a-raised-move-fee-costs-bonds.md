# TI6: A raised `fee_rate` in a refounding was paid out of bonds

Component: founding and recovery
Status: fixed
Tests: `a_fee_rate_that_is_raised_after_the_funding_costs_no_bond`

An independent test raised the deed's rate tenfold, as the guide said to. Bonds were 0.009 coin short, and operators had to add that before they could bond.

**Cause.** The organiser's gift was fixed at the first rate, and only the funding's gifts counted.

**Fix.** `ceremony top-up` sets the rate, pays the difference, and names that payment in the deed. `sign` refuses a deed whose unpaid fees would fall on bonds or balances.
Counting whatever anyone pays to the new script would have needed no command, but would let a stranger fill the genesis with dust. The test's earlier form was expected to fail, and did.

**Cost.** A deed that is edited by hand must be topped up before anyone can sign it.

The first case was rerun on real processes, by the new guide, and passed.
