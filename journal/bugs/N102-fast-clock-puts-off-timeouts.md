# N102: Once Quay's time is ahead of Keelchain's, no withdrawal can be reclaimed

Component: rules
Status: fixed
Tests: `a_clock_that_is_a_day_ahead_puts_a_timeout_off_by_six_blocks_while_quay_follows_keelchain`

## How it showed

An independent tester found it. The sequencers were started once with clocks a day fast, and then with right ones. A withdrawal's timeout then moved up with every Keelchain block, and would have for a day.

## Cause

A timeout starts at the first block whose timestamp is after the request, so that a Quay that is blind to Keelchain doesn't cut it short. Quay couldn't tell blindness from a fast clock of its own.

## Fix

The timeout also starts once Quay has seen 6 blocks come at about the pace that their timestamps show, and knows of none that it lacks. A backlog comes far faster. This compares spans of time, and no dates.

## Cost

With a fast clock the timeout is still 6 blocks longer. This fix had two bugs of its own, [N143](N143-fast-clock-and-a-halt.md) and [N144](N144-outage-taken-for-a-steady-pace.md).

## Review

An independent tester reran the first case on real processes, and the withdrawal could be reclaimed after 24 blocks. If the sequencers are also down for a while in its first 6 blocks, the timeout is put off by the outage and over as long again: 104 and 128 blocks after Quay was back, against 2 with right clocks.
The tester also showed the stated cost, with no cheat: after two outages of a slow link to Keelchain, a timeout started 50 blocks before its request, which it didn't before the fix.
