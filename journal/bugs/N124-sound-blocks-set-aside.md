# N124: A sequencer whose start fails for a passing reason throws its sound blocks away

Component: sequencer and consensus
Status: fixed
Tests: `a_start_that_fails_for_a_passing_reason_leaves_the_blocks_in_place`, `only_damage_is_a_reason_to_move_the_engines_folder_away`

## How it showed

An independent tester found it in a fix of [Q9](Q9-backup-of-a-running-sequencer.md). Four sequencers were killed under load, and started with too low a limit on open files. Each set its blocks aside, and Quay then halted 46 blocks short.
When the operators had crashed too and the start failed twice, confirmed payments were lost.

## Cause

Any failure to open the engine's blocks counted as damage, and a second failure deleted what the first had set aside. A sequencer's replica flushes lazily, so those files are the only durable copy of the newest blocks.

## Fix

Q9's fix is undone. A sequencer whose engine doesn't open ends, and moves nothing.

Two narrower cures were weighed, and not built. A trial on an empty folder proves nothing, since it needs fewer descriptors and reads nothing. The error can't be told from its text, since commonware drops the cause for its caches.

## Cost

Q9 was open again, until it was fixed in another way. After other damage to those files, the owner must move `engine.v1/` away.

## Review

An independent tester reran the worst case once on real processes: all nodes were killed, and each sequencer failed to start twice for lack of open files. Nothing was moved or lost, and Quay was ready 3 seconds after a normal start.
The error still says that a failure at every start means a damaged `engine.v1`, to be moved away, even when it names "Too many open files".

## The advice

The error now advises moving the folder only if it names corruption or a checksum. For anything else it says to leave the files. The check for torn archives opens marshal's caches first and now reports any failure, so their cause is no longer dropped.
Moving the folder also takes its [mark](../original-folders.md), so sequencers that all do it wait for their owners.
