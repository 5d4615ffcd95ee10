# N152: The fault tests of Quay fail on a machine with a slow disk

Component: sequencer and consensus
Status: fixed
Tests: `it_works_with_three_down_halts_with_four_and_resumes`, `leaders_are_killed_at_handoffs`

## How it showed

Both failed once in CI, and their reasons weren't kept. With each flush delayed by 30 ms on average, and too few cores, the first failed 4 runs of 5. At 100 ms both failed every run.
Each time a read or a request had been told `overloaded`. That this is what CI met is inferred.

## Cause

Sequencers [shed load](../../docs/operating/sequencer.md#overload) once over 512 requests wait and blocks are slow. A stall leaves that many at 500 transfers a second, and twelve sequencers on one slow disk make slow blocks.
The audit takes any refusal for a failure.

## Fix

The tests are unchanged, and no longer [share a disk](N170-one-disk-for-every-node.md).

Having their wallets try again after an overload was tried first. They then passed 11 runs of 11 at 30 ms, and 5 of 6 at 100 ms.
An independent review found that looser, since one backlog excused every later refusal, and it was undone.

## Cost

None. The door still can't tell blocks that are slow for their disks from blocks that are slow for their load, and sheds in both cases, as its documents say.
