# N185: A watcher or an operator whose `data_dir` was used for another bridge is healthy, and guards nothing

Component: watcher
Status: fixed
Tests: `a_watcher_refuses_the_graphs_of_another_bridge`

## How it showed

An independent tester replaced a rehearsal's `network.json` with that of a second bridge, and kept `data/`. The watcher answered 200 with `mirror_complete`, and left a Claim with no Release
unchallenged at depth 160. So did an operator whose owner had moved away only the two files that its replica refused.

## Cause

The mirror didn't record its bridge. It knows rosters, stake trees and lots by their numbers and never replaces one, so it watched the old bridge's scripts.

## Fix

Both of the mirror's files hold the network's id. A watcher or an operator that finds another's ends, and tells its owner to give each bridge a `data_dir` of its own.
An operator checks this before it opens its signing log or its standing.

## Cost

One more row in each file. A mirror from before this fix has no id, and takes that of the first bridge that opens it.
The standing got an id of its own in [N225](N225-standing-of-another-bridge.md).

## Review

An independent tester ran it at 355f5e7e, and found no fault. A watcher ended with that message when its `network.json` named another id, and started again under its own.
With a bit flipped in the id in both files, a watcher and an operator started and were healthy. A watcher with an empty folder on a full disk started, raised `disk_failed`, and mended. An operator's refusal, and a mirror from before the fix, were only read.
