# TB2: The feed stops if the service and its indexer are of different builds

Component: API and Rust client
Status: fixed
Tests: `a_transfer_is_proven_from_the_index_alone`

## How it showed

An independent test ran release b1c5baa3's service against the next commit's indexer, and the reverse. Both stopped at the first transfer. No release had this.

## Cause

`encoded_outcomes` gained a length before each outcome, for the TypeScript client, under the same name and route.

## Fix

It has its released form, and the TypeScript client asks for the other with `framed=true`.
A released service still stops at a transfer that has a [payment key](../payment-keys.md), since it can't work out that request's id. It must be upgraded with Quay's rules.

The test was not seen to fail. The case that first showed it passes in both directions.
