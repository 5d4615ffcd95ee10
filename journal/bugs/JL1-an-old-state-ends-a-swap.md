# JL1: A node that shows a past with no lock can make a swap's side give up

Component: wallet
Status: fixed
Tests: `a_node_that_is_too_far_behind_to_have_the_lock_ends_no_swap`

## How it showed

An independent review found it by reading, before any release had it. A swap's process starts again, and the only nodes that answer are behind the lock's block, or are cheats. That can be so in a halt.
They prove that the lock has no row. A funder whose output was claimed then said that the swap was done, and never unlocked, so the lock returned to the claimer.
A claimer said that its coins were back, and stopped sending its claim. The test shows the decisions. That nodes can give that answer is reasoned.

## Cause

A missing row was taken for one that was deleted. All nodes are asked first, but one answer is enough.

## Fix

Until 2,016 blocks after the refund's height, a missing row counts as no answer. Quay keeps a row for 30 days after its lock has ended.
