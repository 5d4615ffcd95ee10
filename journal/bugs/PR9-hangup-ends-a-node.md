# PR9: SIGHUP ended a node for good

Component: operating and upgrading
Status: fixed
Tests: `a_hangup_ends_no_node`

## How it showed

An independent test, which tried other projects' bugs on ours, sent a relay SIGHUP, as hooks for log rotation do. It died, and systemd takes that death for a clean end.

## Cause

Nodes handled only SIGINT and SIGTERM.

## Fix

Every role and the wallet service ignore it, from before they open their keys. It was not put into the shared handling of signals, since `ferry devnet` and `ferry web` should still end with their terminal.

## Cost

A node that was started in a terminal outlives it.

## What was run

The test was seen to fail without the fix. It doesn't cover the wallet service. The first case was rerun on a development build, and passed.
