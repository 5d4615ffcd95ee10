# N940: From a snapshot until its next block, a node judges requests with no date

Component: storage and syncing
Status: fixed
Tests: `a_state_from_a_snapshot_or_a_checkpoint_knows_that_a_request_has_expired`

## How it showed

In an independent check, on seed 2332, a sequencer that had just installed a snapshot said of an expired request that it would be refused, and not that it had expired. No coin or proof was affected.

## Cause

The state's date is no row, so a state that was read from rows had 0. Nodes screen requests and hot keys' spending by it. Execution sets its own, so no block was affected.

## Fix

Every head that is made from rows goes through `Executed::loaded`, which now takes the date from the header. The replica's tests also compare dates wherever they compare heads.
The test was not run on the old code: the check's record is the evidence of the failure.
