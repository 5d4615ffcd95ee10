# QC5: A clock that is 4 s slow raises no alarm, and stalls Quay

Component: sequencer and consensus
Status: fixed
Tests: `a_clock_that_starts_a_little_wrong_raises_its_alarm_and_no_other`, `clocks_that_are_a_little_slow_refuse_no_block_once_they_have_heard_the_other_leaders`

## How it showed

In an independent test a sequencer that started 4 s slow refused every other leader's block, and stayed healthy. So did one that was 20 s fast. With three others down, Quay made no block for 45 s.

## Cause

The alarm compared the wall clock with the node's own monotonic clock, which starts from it. Blocks corrected that only at a lag of 6 s or a lead of 30 s, while votes fail at 2 s.

## Fix

A sequencer notes how each leader's proposals are dated as they arrive. If most leaders, and more than can cheat, are over 2 s off in one direction, it raises `clock_wrong`.
If they are 2 to 6 s ahead, it also votes for blocks that far ahead. It never sets its clock by them, so leaders can't push the time on step by step. Both tests failed before the fix, and the first case passes after it.

The first version blamed four right clocks when the other eight were stepped back. So a clock is not called fast while any block of the last ten minutes agreed with it, which also covers proposals that load has delayed.

## Cost

The verdict takes four leaders' turns after a start, and a slow node refuses blocks until then.
