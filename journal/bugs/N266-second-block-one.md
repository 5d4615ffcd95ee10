# N266: Sequencers with empty disks begin a second chain, though an operator that joined later has every block

Component: sequencer and consensus
Status: fixed
Tests: `no_second_chain_begins_though_every_member_says_that_it_has_no_block`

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

## The rule that replaced this one

Under [a rule with no timer](../original-folders.md), sequencers with empty disks make no block, whatever the operators say and however long they wait.
