# K40: A flood at a shared Keelchain node can make withdrawals and Challenges late

Status: open
Tests: none yet

## How it shows

A flood from a watcher's own address made 148 withdrawals late.

## Cause

The node can't tell callers at one address apart.

## What to try

Probably nothing in the bridge: give each member a node of its own. That argument has yet to be attacked.
