# N720: A request that had expired in a sequencer's pool was called pending

Component: sequencer and consensus
Status: fixed
Tests: `a_request_that_has_expired_in_the_pool_is_rejected_before_any_sweep`

## How it showed

The check of the promises found it on seed 1403, in 1 of 148 requests that were sent again after their expiry. Sequencer 0 answered 202, though the call's `min_height` was a block dated after the expiry.
The API promises a final answer from then on. That sequencer was running for 10 ms of each second.

## Cause

The intake took any request that its pool already held, whatever the state said of it. A pool drops an expired request only when a sweep comes to it, which takes long on a starved node.
The caller then waited 10 s for an outcome. Nothing checked again meanwhile: a request that the node's own head rejected from the start is assumed to have been taken on a newer state.

This was read from the code, since the run's record of calls was not kept. The test failed in that way before the fix.

## Fix

A pooled request passes again only if a later state could admit it. Relays and operators already had that rule, and both now use `Rejection::can_pass`. A spent nonce gets its final answer in the same way.
