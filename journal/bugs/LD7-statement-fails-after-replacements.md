# LD7: After sequencers are replaced, a new statement fails `verify`

Component: wallet service
Status: fixed
Tests: `a_transfer_whose_proof_is_gone_stops_the_feed_only_until_its_owner_trusts_the_indexers`, `a_statement_outlasts_the_proof_of_a_transfer_and_still_cannot_alter_it`

## How it showed

An independent test replaced two seats of four. The owner's next statement was "not Quay's".

## Cause

`verify` compared `proven`, and what goes with it, though it no longer believed the blocks that had proven the old transfers.

## Fix

Either side may have had a proof that the other lacks. Sender and memo are still compared, by the request's id, and `verify` says how many entries it couldn't prove.

The first of its tests fails without the fix, though at an earlier step than this bug's. The case that first showed it passes.
