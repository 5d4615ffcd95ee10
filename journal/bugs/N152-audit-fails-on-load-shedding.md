# N152: The fault tests of Quay fail on a machine with a slow disk

Status: fixed
Tests: `it_works_with_three_down_halts_with_four_and_resumes`, `leaders_are_killed_at_handoffs`

## How it showed

Both failed once in CI, and their reasons weren't kept. With each flush delayed by 30 ms on average, and too few cores, the first failed 4 runs of 5. At 100 ms both failed every run.
Each time a read or a request had been told `overloaded`. That this is what CI met is inferred.

## Cause

The tests were wrong. Sequencers [shed load](../../docs/operating/sequencer.md#requests) once over 512 requests wait and blocks are slow, and say when to try again.
A stall leaves that many at 500 transfers a second, and whether blocks are then slow is up to the machine. The tests' wallets never tried again, and the audit took that for a call with no answer.

## Fix

The wallets try again when they are told to, within the 120 s that a call always had. Every request must still land once, and every read be answered.
A refusal still fails the audit unless more than 512 requests have been unanswered at once.

## Cost

These tests no longer show that a stall alone turns nobody away. `neither_a_stall_nor_a_burst_after_a_quiet_spell_turns_anybody_away` does, on a clock of its own.

The door is unchanged. It can't tell blocks that are slow for their disks from blocks that are slow for their load, and sheds in both cases. That takes a backlog of some minutes at production's peak.

So the tests can still fail on a machine that is slow enough. With flushes delayed by 30 ms the two passed 11 runs of 11, and at 100 ms 5 of 6. In the sixth, blocks took seconds throughout, and one request was turned away for all of its 120 s.
