# N351: A stranger's indexer can have a shop credit a forged or repeated payment

Component: API and Rust client
Status: fixed
Tests: `a_transfer_is_proven_from_the_index_alone`, and `clients/typescript/test/offline/history.test.ts`

## How it showed

An independent review read that `history.payments` yielded whatever an indexer said, with only a warning in the guide.

## Cause

Proving was a separate call, and nodes soon drop the block that it needs.

## Fix

[Each payment is proven, and comes once](../proven-payments.md).
