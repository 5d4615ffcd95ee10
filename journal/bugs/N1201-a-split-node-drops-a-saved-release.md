# N1201: A Keelchain node that has split off makes an operator forget a saved Release

Component: operator
Status: fixed
Tests: `a_release_is_sent_again_after_a_restart_with_quay_down`

## How it showed

By reading, in the search for other places that take one node's word. The test then showed it against a Keelchain node. It was not played on a whole bridge.

## Cause

A saved Release was dropped once the operator's own node had it 6 deep. If that branch was then lost, the Claim was mined alone, and the operator restarted while Quay was down, it had no Release to send, and could lose its stake.

## Fix

It is dropped only once the block that Quay takes as buried is on that node's branch, and no lower than the spend. While Quay stands still, Releases are therefore kept.

## The same elsewhere

A watcher also asks its own node before it drops a graph, but only for a lot that Quay has dropped. So by reading a faulty node alone costs it none.
