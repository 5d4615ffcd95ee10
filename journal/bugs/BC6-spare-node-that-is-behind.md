# BC6: One dropped call and a stuck spare turn an operator against Quay

Component: node runtime
Status: fixed
Tests: `a_client_whose_node_dies_takes_no_answer_from_a_spare_until_that_has_caught_up`, `a_node_that_is_behind_or_split_off_gives_no_answer_about_a_branch`

## How it showed

An independent test found it. An operator came back after 330 blocks, and its first node dropped one connection. It raised `quay_untrusted` for good.

## Cause

A failed call went to the next node whatever its height, and that node's "unspent" was taken as proof.

## Fix

Old facts are asked only of a node that has the view's tip, and a client fails over only to a node that has caught up. See [the design](../answers-and-branches.md), which has the cost.

The first test was seen to fail with the bar on height taken out. The first case passes on real processes.
