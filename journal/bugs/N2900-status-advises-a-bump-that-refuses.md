# N2900: `status` advises a `bump` that refuses

Status: fixed
Tests: `a_payment_with_an_id_that_lacks_a_coin_is_not_offered_a_bump_that_would_refuse`

An independent test noted it as a lead. A reorg undid one of a keyed payment's coins, and `status` said to send it again with `bump`, which signs no keyed payment from fewer coins.

**Cause.** Every dropped payment had the same advice.

**Fix.** This one is told to `cancel`, or to `bump` once the coins are back. Its state is still `dropped`. The test was seen to fail. An independent test only read the fix.
