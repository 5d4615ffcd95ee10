# N265: A sequencer whose clock starts a few seconds slow raises `clock_wrong` once the clock is right

Component: sequencer and consensus
Status: fixed
Tests: `a_clock_that_starts_a_little_slow_leaves_no_alarm_once_it_is_right`

## How it showed

An independent tester started a sequencer 4 s slow, and then set its clock right. The alarm stood until a restart.

## Cause

Certified blocks lifted its monotonic clock only past a lag of 6 s, and the alarm rises at 2.

## Fix

They now lift it by any amount, as far as the later of the machine's two clocks. That takes the place of a narrower rule from [N33](N33-no-alarm-after-a-fast-start.md).

## Cost

None.

## Review

An independent tester reran the slow start on real processes, and N33's two cases, and no alarm stayed. What a cheating leader could do with the new rule was only read, and nothing was found.
