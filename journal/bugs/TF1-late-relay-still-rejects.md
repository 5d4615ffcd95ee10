# TF1: A relay that is over 3 s late still rejects payments that have landed

Component: storage and syncing
Status: fixed
Tests: `a_node_that_may_be_behind_rejects_nothing_for_want_of_a_balance`

## How it showed

An independent test of [U5](U5-lagging-node-rejects.md)'s fix delayed a relay's blocks by 4.5 s. It rejected all ten repeats of landed payments.

## Cause

To spare a node with a fast clock, any new block would do after 3 s.

## Fix

Only a block that is dated after the call does. The cost is that a node whose clock is over 3 s fast answers such calls with `behind`. The test's new case was written with the fix.
