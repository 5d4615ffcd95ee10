# BC9: A mended split turns an operator against an honest Quay

Component: operator
Status: fixed
Tests: `a_split_nodes_word_that_an_output_is_unspent_is_dropped_with_its_branch`

## How it showed

An independent test found it. An operator's node was cut off for 80 blocks, and mined 16 of its own. Once it rejoined, the operator raised `quay_untrusted` and never paid again.

## Cause

It kept the split node's "unspent", and believed it once its view was on Quay's branch.

## Fix

An answer counts only while the view holds the block that it was given for. See [the design](../answers-and-branches.md), which has the cost.

The test was seen to fail with that check taken out. The first case passes on real processes.
