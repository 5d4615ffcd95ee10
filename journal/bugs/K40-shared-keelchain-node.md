# K40: A flood at a shared Keelchain node can make withdrawals and Challenges late

Status: open
Tests: `a_caller_waits_no_longer_for_a_flood_from_its_own_address` in `keelchain`'s `rpc/line/tests.rs`, expected to fail

## How it shows

The first reviews listed it, from the project's own documents and journal.
A flood from a watcher's own address made 148 withdrawals late. The test shows the wait in the node's line, and runs no withdrawal: a call waits 1,248 turns at the flood's address, and one at any other.

## Cause

The node can't tell callers at one address apart.

## What to try

Probably nothing in the bridge: give each member a node of its own.

## Review

An independent review, which ran nothing, refuted the argument. The node can't tell callers at one address apart only because its calls carry no credential, and `Line` and `Turns` are keyed by address alone.
Let the node's owner give each member a token, and key both by the token where a call has one. A flood without that token then waits in another queue. That is a small to medium change, to the node, its client and the configuration.
The test's two callers differ in nothing that the node can see, so the honest one would need a token there. A flood that fills the link itself is beyond any queue.
