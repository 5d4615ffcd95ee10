# N123: `history.prove` calls a transfer with a salt false

Component: TypeScript client
Status: fixed
Tests: clients/typescript/test/devnet/history.test.ts

## How it showed

An independent tester found it in the fix of [N93](N93-two-programs-one-request.md), before that was released. A shop that followed the guide would have credited no payment from our own wallets.

## Cause

A request's id covers its salt, and the indexer didn't keep that.

## Fix

A transfer in the history has its `salt`, and `prove` uses it.

## Cost

The index's format changes, by up to 5 bytes a transfer, so an older index must be rebuilt.

## Review

An independent tester reran the case on a devnet. `prove` was true of transfers from the TypeScript wallet, from the command line and with no salt. Nothing was found.
