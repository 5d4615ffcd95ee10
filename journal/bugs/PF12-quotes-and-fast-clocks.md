# PF12: Quotes hide an outage of Keelchain while Quay's block time is ahead

Component: API and Rust client
Status: fixed
Tests: `and_they_do_while_quays_time_is_an_hour_ahead`, `and_while_it_stands_still_a_day_ahead`

## How it showed

The first reviews' check of the promises: with block time an hour ahead, `following_keelchain` stayed true 26 blocks behind.

## Cause

It subtracted Quay's time from the wall clock.

## Fix

The wait is the longest of three: by the wall clock, by Quay's newest block, and by the monotonic time since this node saw the tip change. The last is needed because Quay's time stands still while it is ahead.

## Cost

None. A node that starts during such an outage, while Quay's time stands still, counts the wait from its own start.

## Review

An independent tester put Quay's time 20 minutes ahead, set the clocks right, and mined a block each 36 s. Once the usual gap had adapted, quotes gave no false warning, and when mining stopped they showed it in about a minute. This file says that Quay's time stands still while it is ahead, but the runbook says that it runs a tenth slow, which fits the run.
