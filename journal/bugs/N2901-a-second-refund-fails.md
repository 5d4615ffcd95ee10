# N2901: A second `refund` exits 1 while the first waits at a higher fee

Component: wallet
Status: fixed
Tests: `a_refund_that_waits_at_a_higher_fee_is_reported_by_the_next`

An independent test noted it as a lead. The second run said that no deposit was refunded.

**Cause.** It signed a cheaper Refund, and took Keelchain's refusal of that for a failure.

**Fix.** If a Refund can't be sent and another waits in the mempool, that one is reported. It is still a failure if the user has named a higher rate than that pays. The test was seen to fail. An independent test only read the fix.
