# N144: A second outage while Quay catches up starts a timeout before its request

Component: rules
Status: fixed
Tests: `outages_in_the_middle_of_catching_up_start_no_timeout_early`

## How it showed

An independent tester found it in the fix of [N102](N102-fast-clock-puts-off-timeouts.md). The sequencers' link to Keelchain was down for 80 blocks, came back, and dropped again. A withdrawal that was asked for at height 153 was dated 103. No coin was at risk.

## Cause

Only the whole span of the blocks was compared with their timestamps, so one long gap passed for a steady pace.

## Fix

Each of 6 blocks in a row must also come after more than a quarter of the time that its timestamp shows, with Quay not behind.

## Cost

A backlog still passes for new blocks if 6 of them in a row each come that slowly, at half of Keelchain's pace or less in all, and no leader names a later height. Spans of time can't tell that from a fast clock.

While Quay's time is ahead, anything that breaks every run of 6 puts timeouts off, by 1,008 blocks at most: a miner that stamps blocks far ahead, or a Quay that keeps falling behind.

## Review

An independent tester reran the first case once on real processes. A withdrawal that was asked for at height 232 was dated 231, which timestamps in whole seconds allow.
