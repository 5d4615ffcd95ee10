# N187: An indexer that can't write its database raises no alarm

Status: fixed
Tests: `an_index_that_takes_no_blocks_raises_its_alarm_until_it_does`

## How it showed

An independent tester filled the disk of three indexers. They stopped taking blocks, and none raised `index_incomplete`. One answered 200 while 67 blocks behind. After a restart none raised any alarm.

## Cause

The alarm heard only of scrubbing and mending, which write nothing while there is no gap. A failure to write new blocks was only logged.

## Fix

The index keeps the outcome of the latest write that following waits for, and the alarm rises once those have failed for 10 seconds.

Webhooks took that alarm to mean that a gap can't be filled. After a long spell on a full disk they would have stepped over the gap that follows it, before it had been tried.
So they now also need mending itself to have failed for 10 seconds, which is what the alarm meant before. No test covers that sequence.

## Cost

None known. A failure to save a checkpoint is still only logged while blocks can be written.
