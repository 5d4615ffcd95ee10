# K60: Nine keys of a past committee can stop or deceive a new client, or have a relay execute a made-up past

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

A client or follower that knows no later handover believes the old committee.

## What to try

Check for later handovers in every follower. Nothing helps a client that hears no honest node.
