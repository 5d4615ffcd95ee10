# N203: A sequencer's `/health` is ready with a stale height as it installs a snapshot

Component: sequencer and consensus
Status: fixed
Tests: `a_sequencer_shows_its_height_before_it_says_that_it_is_ready`

## How it showed

An independent tester saw it once: a sequencer that had come back with an empty disk was ready at height 34, in the instant in which it installed block 1,321. Its reads were right.

## Cause

One loop set readiness and another showed the height, and the first ran first.

## Fix

The first shows the height too, before it says that the node is ready. A follower already did so.

## Cost

None.

## Review

An independent tester read the fix and found no fault. In one run at 355f5e7e a sequencer came back with an empty disk, and its first ready answer had a fresh height. It was only 80 blocks behind, so that run says little about the race.
