# WX8: Pages had wrong words

Component: web app
Status: fixed
Tests: `a queued withdrawal is cancelled, and a batched one offers no such thing`, `a devnet's controls follow what another browser does`

## How it showed

An independent test of the web pages saw three. After a restart, no reorg had "been seen". A cancelled withdrawal read "Reclaimed". A devnet's controls went stale in a second browser.

## Cause

A relay keeps reorgs in memory. The history has one state for both ways of taking a withdrawal back. The controls were read once.

## Fix

The overview says that it has seen none since the relay last started. The explorer reads the withdrawal's row, and uses the wallet's rule. Until then it says "Taken back", which is true of both.
The history's steps can't tell them apart, since a queued withdrawal that has timed out also returns at once.
The overview polls the controls. An idle wallet must not poll, so there they are read when the pointer or the focus reaches them.

## What was run

Both browser tests were seen to fail without the fix. The sentence about reorgs, and the controls on the wallet's page, have no test.
