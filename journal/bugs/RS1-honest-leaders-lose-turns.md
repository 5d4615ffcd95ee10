# RS1: On a bare quorum that is short of CPU, several honest leaders in a row lose their turns

Component: sequencer and consensus
Status: open
Tests: none; `scenarios/hosts/as-deployed.toml` shows it, on nine machines

## How it shows

In [both runs](../runs/several-machines.md#with-request-streams), Quay carried a run of withdrawals for about 14 s after a region lost power. Then voters ended five or six honest turns in a row, each after one block, over about 11 s.
The backlog that this left had Quay refuse requests. No promise broke.

## Cause

[The rule against censors](../request-streams.md#censors) counts all the time that a request waits against the leader. With nine sequencers up, each block waits for the slowest voter.
A new leader's first block took about 2 s to be made and voted on, so the faster voters complained as the second view began. Each lost turn also throws away the blocks in the pipeline, and makes the next first block larger.
It ends once a stream has been late under more than three leaders.

## What was tried

A voter now allows twice its own slowest execution. That was not enough: in the second run, blocks took 0.5 s at most voters and 1.5 s at the slowest.

## What to try

Don't count the time from a voter's own vote until the block is notarized. A censor could lengthen that time by sending its proposal late to some voters, so it needs a bound, and a test with such a cheat.
