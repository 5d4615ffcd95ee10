# N266: Sequencers with empty disks begin a second chain, though an operator that joined later has every block

Status: fixed
Tests: `founders_with_empty_disks_do_not_end_the_wait_for_an_operator_that_has_joined`

## How it showed

An independent tester emptied the disks of every sequencer and every founding operator, and left running one that had joined since. A new block 1 was made within half a second: always if that operator was paused for a second or three, and in 1 run of 5 if it wasn't.

## Cause

The founders' word that they held no block ended the wait at once. [N146](N146-stale-operator-ends-the-wait.md) gave other operators 5 s to call only if some block was known.

## Fix

Block 1 waits for those 5 s too, except on a devnet.

## Cost

A new bridge starts 5 s later. An operator that is silent for all of that time is still not heard.

## Review

An independent tester reran the case once on real processes, with the operator that had joined paused for 3 s. The sequencers made no block, and raised `history_lost`.
