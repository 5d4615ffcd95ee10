# N187: An indexer that can't write its database raises no alarm

Component: storage and syncing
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

## Review

An independent tester ran it at 355f5e7e, with two indexers and their webhooks, and found nothing that the fix made worse. One's disk was full until the sequencers had dropped the blocks that it lacked.
It raised the alarm within 20 s, and cleared it once there was room. It then filled its gap, and its webhook got all 8 payments and no `gap`.

A gap that can't be filled is still reported. With the only other indexer down, the alarm and the `gap` event came after about 65 s, both before the fix and with it. Until then `/health` was 200. PostgreSQL was not run.
