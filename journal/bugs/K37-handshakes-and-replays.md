# K37: Strangers can take every place for handshakes, and an overheard call can be replayed to the limiter

Status: open
Tests: `over_http::a_stranger_that_replays_a_members_call_costs_it_no_connection` in the cosigner's tests, expected to fail

## How it shows

The first reviews listed it, from the project's own documents and journal.
Reasoned at first. In the test a stranger's replays count as the member's connections, so a full server drops the member's own.
The places for handshakes are reasoned, and have no test.

## Cause

No places are kept for known peers, and a signed call has no age.

## What to try

Keep some, and vouch only for a call at a recent height.
