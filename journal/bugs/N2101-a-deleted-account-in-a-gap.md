# N2101: A feed passes a gap in which its account was used, emptied and deleted

Component: wallet service
Status: fixed
Tests: `no_row_vouches_for_a_gap_only_if_no_account_that_was_used_since_is_deleted`

An independent test of the feed left this as a lead, and reading confirmed it. It was not run on real processes, where it takes 30 days.

**Cause.** A feed accepts an indexer's gap if the balance and the spent nonces are explained. An account with no row at the start of a span can have a whole life inside it, and leave neither.

**Fix.** Such a span needs a whole indexer, unless Quay proves that it has deleted no account that was used since the span began. The test came with the fix, and checks only that condition.

**Cost.** On a bridge that has deleted an account, a new feed needs an indexer with no gap, as it always did in b1c5baa3.
