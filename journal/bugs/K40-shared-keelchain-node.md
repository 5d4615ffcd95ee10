# K40: A flood at a shared Keelchain node can make withdrawals and Challenges late

Component: tests
Status: fixed
Tests: `a_caller_waits_no_longer_for_a_flood_from_its_own_address` in `keelchain`'s `rpc/line/tests.rs`; `keel-client`'s `tests/network.rs`

## How it shows

The first reviews listed it, from the project's own documents and journal.
A flood from a watcher's own address made 148 withdrawals late. The test shows the wait in the node's line, and runs no withdrawal: a call waited 1,248 turns at the flood's address, and one at any other.

## Cause

Keelchain was one process, so every member had to share it, and it told callers apart only by their addresses.

## Fix

- Each member can run [a node of its own](../keelchain-network.md), whose port nobody else need reach. Its blocks and transactions have turns of their own at the node that it follows, apart from Core's calls.
- Where a node is still shared, its owner lists `logins`. Each has its own place in the rotation, for calls and for following, so a flood from the same address costs it one turn. An unknown login counts as its address, or a flood could make up one for each call.

The test is the one that was expected to fail, but its honest caller now has a login and the flood guesses at it. As it stood, its two callers differed in nothing that a node can see.
A flood that fills the link itself is beyond any queue.

## A wrong guess

This file once said that nothing could be done but to give each member a node. An independent review pointed out that callers were alike only because they carried no credential.
