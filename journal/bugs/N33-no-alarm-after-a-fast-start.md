# N33: A sequencer that was once started with a fast clock raises no alarm when its clock is later stepped up to 30 seconds ahead

Status: open
Tests: `a_step_raises_the_alarm_on_a_sequencer_that_was_started_with_a_fast_clock_too` (expected to fail)

## How it showed

In seed 103 of [the check of the promises](../runs/promise-check-2027-01.md), a sequencer was restarted with its clock a day fast, and the clock was then set right. A later step of 5 seconds lasted for 20, and `/health` stayed at 200. Quay went on.

## Cause

`hear_wall_clock` compares the wall clock with `BlockTime::now_ms`, which follows the wall clock up to the monotonic one. That was set at the start, so after a fast start it is no bound, and the wall clock is compared with itself.
What is left is the test for blocks that look 30 seconds old.

## Fix

None yet. The alarm could compare the wall clock with the newest certified times alone.

## Review
