# N283: With the veto on, an operator whose Keelchain node gets its blocks in bursts never vetoes a claim that Quay is silent about

Component: operator
Status: fixed
Tests: `so_does_one_whose_blocks_come_in_bursts_that_end_short_of_its_headers`

## How it showed

An independent tester of [N280](N280-syncing-node-vetoes-honest-claims.md)'s fix gave an operator's node 7 blocks at a time, each burst ending one short of its best header. With Quay out of reach, the Take was mined in 2 runs of 2. Before that fix the claim was vetoed.

## Cause

Each burst began a new wait. The rule that ends all waits near a Take covers claims that were seen before the last absence, and that fix stopped noting absences while a backlog stood.

## Fix

That exception is deleted.

## Cost

An honest claim that is within 12 blocks of its Take can be vetoed during a slow sync, if the headers jump by over 6 meanwhile.

## Review

An independent tester ran this on real processes, at a veto of 1, once each: with bursts of 7 the claim was vetoed at depth 27, and N280's two slow syncs vetoed no honest claim. The case under Cost was only read.
**Longer bursts still spare a claim.** With Quay out of reach, a node that showed the claim at depths 9 and 22, and then nothing until its Take was mined, sent no Veto, in 2 runs of 2; `ed662da5` vetoed it, and so did the new code with bursts of 7.
By reading, each burst renews the wait, and `has_run_out_for` counts from the last block seen, not the best header, so a burst of 13 can step over the last 12 blocks. That dates from [N69](N69-slow-start-vetoes-honest-claims.md)'s fix, whose Cost doesn't name it.
