# N722: A flood of calls could fill the memory that a relay keeps for listeners

Component: sequencer and consensus
Status: fixed
Tests: `floods_leave_memory_bounded_and_honest_clients_served`, `the_listeners_memory_joins_the_budget_only_as_they_come`

## How it showed

The first of those tests failed once relays were sized for listeners, before any release: a relay with no listeners took 1,040 MiB, against the test's limit of 512.

## Cause

The listeners' memory was added to the one budget from the start, so unfinished bodies could take all of it.

## Fix

The budget starts at 128 MiB, and gains a listener's share for each of the most that there have been at once.

## Cost

It doesn't shrink when they leave. After a crowd, a flood can use what the crowd did, which is within the relay's setting.
