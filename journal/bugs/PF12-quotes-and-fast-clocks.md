# PF12: Quotes hide an outage of Keelchain while Quay's block time is ahead

Status: open
Tests: none yet

## How it shows

With block time an hour ahead, `following_keelchain` stayed true 26 blocks behind.

## Cause

It subtracts Quay's time from the wall clock.

## What to try

Use the time since this node saw the tip rise.
