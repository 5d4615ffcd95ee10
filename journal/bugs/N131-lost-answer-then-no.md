# N131: The TypeScript `send` reports a payment that landed as rejected, after a long outage

Component: TypeScript client
Status: fixed
Tests: `a send that loses an answer and is then told no is not called rejected`

## How it showed

An independent tester found it, on real processes, as a way round the fix of [N108](N108-resumed-as-rejected.md). A payment landed, its answer was lost, and the link stayed down while the relay dropped that block. The same call then threw `RejectedError`.

## Cause

A request that had just been signed was not checked, but one call sends it many times.

## Fix

The check is skipped only if every attempt of the call was answered with a "no". Since [N175](N175-first-attempt-rejected.md) it is never skipped.

## Cost

If a node is down while another program with the same key takes the nonce, `send` throws `MayHaveLandedError` although nothing was paid.

## Review

An independent tester reran the first case on real processes. Both late sends threw `MayHaveLandedError`, and the control was confirmed.
