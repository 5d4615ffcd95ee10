# PF2: The documented rule for lost disks forks a bridge of four sequencers

Component: sequencer and consensus
Status: fixed
Tests: `two_empty_disks_of_four_and_one_that_was_down_wait_for_the_fourth`

## How it showed

The first check of the promises found it.
An independent check brought back two of four sequencers with empty disks, as the guide allowed, beside one that had missed a payment. The three made a quorum, and the payment was gone.

## Cause

The limit of two holds for 12 sequencers with 3 cheats. Two quorums of a committee of four share only two members, so one may forget.

## Fix

With [PF4's fix](PF4-old-backups.md) the three hear of the payment's block from an operator, and wait for the fourth.
The guides and both error messages now say one at a time, and [a table](../../docs/operating/sequencer.md#lost-disks) gives the limit for each size.

The case that first showed it was repeated on real processes, and nothing was lost.

## Cost

As for PF4.

## Review

An independent review checked the table against the count of shared signers, and attacked the fix with [PF4's](PF4-old-backups.md). It held.
