# TB9: A webhook's replay skips the events that are still waiting

Component: API and Rust client
Status: fixed
Tests: `a_replay_passes_no_event_that_is_still_to_be_sent`

## How it showed

An independent test added an account and replayed as the guide says, while the receiver was down. Three payments were never sent.

## Cause

One call served both to go back and to skip.

## Fix

A replay only goes back, unless it has `skip`. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

Whoever skips an event must add `"skip": true`.
