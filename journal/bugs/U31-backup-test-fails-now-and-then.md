# U31: The test of a backup with old blocks fails now and then

Component: sequencer and consensus
Status: open
Tests: none that is expected to fail; `a_backup_whose_blocks_are_older_than_its_votes_ends_a_halt` showed it

## How it showed

In earlier runs of the whole suite. [N590](N590-a-halt-taken-for-overload.md) is the likeliest cause, and is fixed.

## What was tried

It passed all of eight runs on a machine with a load of 45 to 180 on 24 cores, which is too few to rule it out. Reading the governor showed no other way for so light a load to be refused. Nothing was changed.
Nine later runs, three at a time, passed too.

So did ten more [repeats](../runs/repeats-under-rules-4.md), beside other load.

It then passed 24 of 24, two at a time, at loads of 110 to 310 on 18 cores. With four at a time on one of those cores, 3 of 15 failed, all in the same two minutes.
In each the restarted sequencer had logged that it had caught up, within a minute of the test's start. But the test's calls to `/health`, which have 2 s, timed out until it gave up after 120 s. We didn't learn whether the node or the test's own process was too slow to answer, nor whether the earlier failures were like these.
No run raised a false alarm or failed its audit. The test is unchanged.

## Where it stands

The harness now gives a call to `/health` longer as its wait for a node goes on, within the same 120 s. That would end those three failures, if the node was only slow. The cause of the earlier ones is not known.
