# N201: The guide to webhooks tells a receiver with no `accounts` to credit strangers' payments

Component: indexer and webhooks
Status: fixed
Tests: none, since only a guide was wrong

## How it showed

An independent tester found it in the fix of [K43](K43-indexer-small-faults.md). A webhook with no `accounts` gets everyone's events, and none has `as_payer`.

## Cause

The guide's new rule had lost the condition that the account is the receiver's own.

## Fix

It has both conditions. It also says where a replay begins, and that adding a sender gives no new event.

## Cost

None.

## Review

An independent tester read the new wording, and found that it has both conditions. Nothing was run.
