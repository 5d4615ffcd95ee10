# N2204: Two refusals named the wrong cause

Component: operating and upgrading
Status: fixed
Tests: `the_last_operator_is_told_why_it_cant_leave`, `a_young_sequencer_that_has_saved_no_block_says_so`

Independent tests met both.

- The last operator's `leave` was refused as "a transaction that can't be built", which is Quay's word for any roster without scripts. The command now tries the change itself, and says that another operator must join first.
- `ceremony state` on a young sequencer that was killed said that it had no block which this release can execute. Its replica had only not flushed yet, and it now says that, as it does for an older one.
