# EX16: A hung indexer stalls the feed beside a sound one

Component: wallet service
Status: fixed
Tests: `an_indexer_that_fails_is_not_asked_for_each_proof`

## How it showed

An independent test paused the first of two indexers. The feed didn't move in 180 s, and `/health` was 200.

## Cause

It was asked first for each block's proof, for 20 s each. A duty that hadn't returned counted as no problem.

## Fix

An indexer that fails is asked last for 2 minutes, and a duty that takes over a minute is a problem. Keeping to whichever last answered would be quicker, but owners name the one they trust first.
So a hung first indexer holds the feed up for 20 s in every 140.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
