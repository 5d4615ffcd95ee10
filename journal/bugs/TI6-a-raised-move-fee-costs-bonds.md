# TI6: A raised `fee_rate` in a refounding is paid out of bonds

Status: open
Tests: `a_fee_rate_that_is_raised_after_the_funding_costs_no_bond`, which is expected to fail

An independent test raised the deed's rate tenfold, as the guide says to. Bonds were 0.009 coin short, and operators had to add that before they could bond.

**Cause.** The organiser's gift is fixed at the first rate, and only the funding's gifts count.

No fix was built. The deed needs a way to name a later gift.
