# PF12: Quotes hide an outage of Keelchain while Quay's block time is ahead

Status: open
Tests: `and_they_do_while_quays_time_is_an_hour_ahead`

## How it shows

With block time an hour ahead, `following_keelchain` stayed true 26 blocks behind. In the test it does after nine missed blocks.

## Cause

It subtracts Quay's time from the wall clock.

## What to try

Use the time since this node saw the tip rise.
