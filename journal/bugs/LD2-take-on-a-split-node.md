# LD2: A Take on a split node turns an operator against an honest Quay

Component: operator
Status: fixed
Tests: `a_take_that_only_a_split_node_mined_is_no_hidden_spend`

## How it showed

An independent test found it. An operator's node was cut off as its Take went out, and mined 8 blocks. The operator accused Quay of hiding the spend, for good.

## Cause

`hidden_spend` compared heights, and never asked whether the view was on Quay's branch.

## Fix

It accuses only from a view that holds a block which Quay names, as the other checks do. See [the design](../answers-and-branches.md), which has the cost.

The test was seen to fail with that taken out. The first case passes on real processes.
