# TJ2: A key pays after its displaced payment was cancelled

Component: wallet
Status: fixed
Tests: `a_marked_payment_is_not_sent_beside_another_copys_payment_of_its_id`

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. Another payment had taken a dropped one's coin. Cancelling it succeeded, and its key paid later.

## Cause

Any rival counted as a cancellation, though it had no marker.

## Fix

TypeScript sends a marker from other coins. The command line refuses, and says that the same id is the way to pay anew. The TypeScript test was seen to fail without the fix, and the other was written with it. In the first case both now refuse to cancel, TypeScript because it has no mined coin just then. Its script ignores the command line's refusal and uses another id, so it still reports the bug.
