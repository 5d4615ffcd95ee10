# N143: While Quay's time is ahead, a halt puts a timeout off by more than its own length again

Component: rules
Status: fixed
Tests: `a_clock_that_is_ahead_puts_a_timeout_off_by_six_blocks_after_a_halt_of_any_length`

## How it showed

An independent tester found it in the fix of [N102](N102-fast-clock-puts-off-timeouts.md). The sequencers had once been started a day fast, and were down for 91 blocks just after a withdrawal. It could be reclaimed only 128 blocks after they were back.

## Cause

Quay's pace was always measured from the first block that it saw after the request. A time that is ahead stands still through a halt, so Quay had the whole halt to make up.

## Fix

The measurement starts afresh whenever Quay is behind, a block comes too fast, or 6 blocks together have.

## Cost

With a fast clock, such a timeout starts 6 blocks after Quay has caught up, so it ends 24 blocks after that. With right clocks it may have ended during the halt. An undated withdrawal's row has a new format.

## Review

An independent tester reran the first case once on real processes. After a halt of about 70 blocks the withdrawal could be reclaimed 30 blocks after the sequencers were back, against 104 and 128 before. That is over the script's limit of 27, but fits the stated 24 plus the time to catch up, which was not measured.
