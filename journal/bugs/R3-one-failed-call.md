# R3: One failed call can make an operator distrust an honest Quay

Component: node runtime
Status: fixed
Tests: `a_client_whose_node_dies_takes_no_answer_from_a_spare_until_that_has_caught_up`

## How it showed

An independent review found it. It was then shown on real processes as [BC6](BC6-spare-node-that-is-behind.md).

## Cause

BC6's.

## Fix

BC6's.
