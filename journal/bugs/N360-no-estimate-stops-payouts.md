# N360: An operator whose node has no fee estimate pays nothing, and raises no alarm

Component: sequencer and consensus
Status: fixed
Tests: `an_operator_pays_through_a_node_that_has_no_estimate_and_aborts_scans`, `with_no_estimate_the_going_rate_is_the_normal_rate_or_the_floor`, `a_missing_index_fails_doctor_and_the_duty_that_needs_it`

## How it showed

An independent review took `feerate` out of the answers on a devnet. After 20 blocks a withdrawal was reclaimable, and every operator was healthy.

## Cause

A missing estimate failed the whole look at the mempool, and that was logged at debug level.

## Fix

The client [falls back on the normal rate](../core-answers.md), and any duty that keeps failing [raises an alarm](../failing-duties.md).
