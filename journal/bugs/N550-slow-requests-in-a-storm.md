# N550: The start of a storm of false claims held Quay's requests for many seconds, with no sequencer at fault

Component: sequencer and consensus
Status: fixed
Tests: `a_leader_fills_for_longer_while_blocks_are_slow_but_for_half_of_its_timeout_at_most`, `requests_are_confirmed_promptly_while_just_too_few_sequencers_have_seen_a_block`, `under_a_lasting_overload_the_wait_is_bounded_and_every_block_is_full`

## How it showed

It was reported as over 15 s. `scenarios/overload/storm-begins.toml` gave 13.1 s at 49b3e7b2, on 12 cores of a shared machine, though Quay never stalled for over 2.9 s.
A first try, at the peak with one watcher, gave only 3.3 s.

## Cause

The record's blocks showed it. The cheats' Claims and the watchers' Challenges took the CPU, so a block took about 0.9 s whatever it held. But a leader filled it for 100 ms by the wall clock, which was then 256 to 1,100 requests.
Quay carried about 900 requests a second of the 1,900 offered, with 7,000 pooled, and the door waited for 512 at one sequencer and two blocks in a row before it refused any.

Reading found a second cause, which that run didn't meet. A swamped Keelchain node serves a block to some sequencers long before others. While 8 of 12 have it, each of the 8 proposes its facts, gets too few votes and times out, one after another.

## Fix

- A leader fills its block for a third of the time since the last one, between 100 ms and half of its timeout. [The budget](../one-budget.md) now bounds what waits, so short blocks needn't.
- The budget goes by the oldest request's wait, however small the blocks are.
- A leader that has already voted for facts on this parent leaves them out of its block. The next block tries them again. In the engine's simulator the longest wait for a block fell from 6.4 s to 1.6.

The scenario has yet to be run with these changes.

## Wrong guess

That working out the facts of thousands of false claims was slow. Quay stayed within a block of Keelchain throughout.
