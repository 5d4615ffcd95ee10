# K53: With sealed Takes off, reorgs that remove every block of a claim's window let a false claim through

Status: open
Tests: `seed_910347_a_watcher_that_is_online_stops_a_false_claim`

## How it shows

In seed 910347 the Challenges were mined five times, and reorged each time. The seed passes with sealed Takes.

## Cause

No block of the window survived.

## What to try

Probably nothing but the seal. That argument has yet to be attacked.
