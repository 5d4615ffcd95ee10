# CN11: Webhooks ignore a `Retry-After` that is a date

Component: indexer and webhooks
Status: fixed
Tests: `an_event_comes_again_no_sooner_than_the_date_that_its_receiver_named`

## How it showed

An independent test asked for a minute, and was called 7 times in 15 s.

## Cause

Only seconds were read.

## Fix

Both forms are. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

None.
