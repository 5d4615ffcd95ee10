# RS1: On a bare quorum that is short of CPU, several honest leaders in a row lose their turns

Component: sequencer and consensus
Status: fixed
Tests: `a_bare_quorum_that_is_short_of_cpu_ends_no_honest_turn`, `a_wait_counts_only_once_a_quorum_holds_the_request`, `and_three_that_say_that_blocks_take_them_a_second_to_execute`

## How it showed

In [both runs](../runs/several-machines.md#with-request-streams), Quay carried a run of withdrawals for about 14 s after a region lost power. Then voters ended five or six honest turns in a row, each after one block, over about 11 s.
The backlog that this left had Quay refuse requests. No promise broke.

## Cause

The rule against censors counted all the time that a request waits against the leader. With nine sequencers up, each block waits for the slowest voter.
A new leader's first block took about 2 s to be made and voted on, so the faster voters complained as the second view began. Each lost turn also throws away the blocks in the pipeline, and makes the next first block larger.
It ended once a stream has been late under more than three leaders.

## What was tried

A voter allowed twice its own slowest execution. That was not enough: in the second run, blocks took 0.5 s at most voters and 1.5 s at the slowest.

## Fix

A wait [counts only once a quorum holds the request](../turn-watch.md#the-rule), and the patience follows the slowest voter that a quorum needs. Cheats can move neither.
[On nine machines](../runs/several-machines.md#with-the-turn-watch), no sequencer then complained of a leader or set a budget, in three runs.
