# CN12: A replay after a `gap` event's id is refused

Component: indexer and webhooks
Status: fixed
Tests: `a_replay_after_a_gaps_event_begins_where_the_gap_did`

## How it showed

An independent test sent one, and got 400.

## Cause

That form of id was not read.

## Fix

It stands for the start of the gap. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

If the gap is still there, its event comes again.
