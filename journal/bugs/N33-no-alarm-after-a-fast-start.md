# N33: A sequencer that was once started with a fast clock raises no alarm when its clock is later stepped up to 30 seconds ahead

Component: sequencer and consensus
Status: fixed
Tests: `a_step_raises_the_alarm_on_a_sequencer_that_was_started_with_a_fast_clock_too`, `a_step_back_before_the_first_block_refuses_none_and_leaves_no_trace`, `a_correction_that_goes_too_far_leaves_no_alarm_once_the_clock_is_right`

## How it showed

In seed 103 of [the check of the promises](../runs/promise-check-2027-01.md), a sequencer was restarted with its clock a day fast, and the clock was then set right. A later step of 5 seconds lasted for 20, and `/health` stayed at 200. Quay went on.

## Cause

`hear_wall_clock` compares the wall clock with `BlockTime::now_ms`, which follows the wall clock up to the monotonic one. That was set at the start, so after a fast start it is no bound, and the wall clock is compared with itself.
What is left is the test for blocks that look 30 seconds old.

## Fix

Until a certified block has been dated as late as the monotonic clock, a step back of the wall clock sets that back too, as a restart would. A later step forward then moves nothing, and raises the alarm. Votes are as lenient as before.
The first test fails without this. The second guards against a side effect, and passes either way. Seed 103 was not run again.

Comparing the wall clock with the newest certified time was ruled out on paper: a halt, or a leader that dates its blocks early, would raise a false alarm.

## Cost

A sequencer whose clock is wrongly stepped back between its start and its first fresh block is now as one that was started slow. The next certified block sets it right.
If a quorum was started fast, Quay's time bore their clocks out, and nothing changes for them: see [K44](K44-small-ones.md).

## Review

An independent tester ran it on real processes, with 4 sequencers. One was started an hour fast, corrected, and then stepped 15 s ahead. It raised `clock_wrong` at 355f5e7e, in 2 runs of 2, and none before the fix. The alarm cleared when the step was undone.

**The first form raised a false alarm, in 2 runs of 2.** The sequencer was started an hour fast, set 4 s slow, and then set right. It raised `clock_wrong`, and answered 503, until it was restarted. Before the fix it didn't. Quay went on.
No block bears out a fast start, so this needs no race: any first correction that goes 2 to 6 s too far will do (the range is reasoned). A certified block now lifts a clock that was set back, though never past where it started. Nobody has attacked that part.
