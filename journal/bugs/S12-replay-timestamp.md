# S12: A stranger can panic a relay's replay route

Component: indexer and webhooks
Status: fixed
Tests: `a_replay_with_any_timestamp_is_refused_without_a_panic`

## How it showed

An independent review sent the least 64-bit number as `webhook-timestamp`. The connection died, and the log got a panic.

## Cause

The library subtracts the timestamp from its clock before it checks the signature.

## Fix

A timestamp that is no unsigned 32-bit number is refused first.

## Cost

None.

## Review

An independent review read the fix, and found no fault.
