# N135: A relay or operator that replays old blocks says that it is well

Component: storage and syncing
Status: fixed
Tests: `a_follower_that_gets_blocks_but_stays_far_behind_is_not_ready`

## How it showed

An independent tester found it, on real processes, in the fix of [H3](H3-operator-away.md). A relay on a slow link was paused while the sequencers' logs turned over. A minute after it went on, it was ready at block 120 of 537 and gave old balances.

## Cause

A follower lost `quay_caught_up` only when it needed a snapshot, and old blocks now spare it that.

## Fix

It also loses it once it has lacked for 30 seconds a block that it knows to be confirmed. It has it again when it is level, or gets such a block sooner.

## Cost

A relay that far behind answers 503, a cosigner refuses to sign and a lender doesn't lend, where they went on before. For the first 30 seconds the node is still ready, as one that gets no blocks is without an alarm.

## Review

An independent tester found a way round the fix on real processes, in 2 runs of 2. A relay whose only link was slower than Quay stayed ready up to 66 seconds behind, with old balances and `quay_lag_blocks` at 0, since it never learnt of a newer block.
The fix's test tells the follower of that block by hand. The first case was not rerun, since it needs heavy load.
