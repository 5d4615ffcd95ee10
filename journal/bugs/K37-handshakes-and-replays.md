# K37: Strangers can take every place for handshakes, and an overheard call can be replayed to the limiter

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

No places are kept for known peers, and a signed call has no age.

## What to try

Keep some, and vouch only for a call at a recent height.
