# N340: With no fee estimate, the TypeScript wallet gives its change to miners

Component: TypeScript client
Status: fixed
Tests: `with no estimate a payment takes the normal rate, and keeps its change`, `no malformed answer gets a payment signed with a fee over the cap`, `a scan that is refused as busy, or is aborted, is made again`, `all that can be paid leaves out coins that are worth less than their fee`

## How it showed

An independent review had a node answer as Bitcoin Core does after a start. A deposit of 0.01 from a coin of 10 left nothing.

## Cause

Answers were cast to a type and never checked. The missing `feerate` made the fee `NaN`, and the change then failed its test for dust. An aborted scan likewise passed for an empty wallet.

## Fix

Every answer that is read has a schema. With no estimate the rate is the bridge's normal one, or the mempool's least if that is more. Busy and aborted scans are made again, and coins that are worth less than their fee stay unspent. See [the design](../typescript-payments.md#fees).
