# N280: With the veto on, an operator whose Keelchain node catches up block by block vetoes honest claims

Component: operator
Status: fixed
Tests: `old_blocks_that_its_node_fetches_one_by_one_use_up_none_of_the_wait_for_quay`, `a_node_that_trails_its_headers_for_good_still_vetoes`

## How it showed

An independent tester held an operator's Keelchain node 43 blocks back, and then let it gain a block a second. The operator reached Quay all along, and vetoed another's approved claim, in 2 runs of 2.
It did the same when it had been down too. The fault is older than the fix of [N69](N69-slow-start-vetoes-honest-claims.md).

## Cause

An approval counts only once the operator has checked Quay's facts, which it can't while its node is behind Quay. The vetoer waits 6 blocks for that, but old blocks used them up in seconds, or it never noticed that it had been away.

## Fix

The vetoer asks its node for the best header each second. If that gets over `burial_blocks` further while it sees no block, it has been away, and the wait is counted from that header.
So a node that catches up slowly is treated as one that was level at once. Headers take work to make, so sequencers can't bring on the wait, and a node that trails by a steady amount doesn't renew it.

Both of the tester's cases were run again on real processes, once each, and no claim was vetoed. Waiting while the tip rises fast would not have done: with fast blocks, no claim would be vetoed unheard.

## Cost

N69's cost now also follows a slow sync: against a silent Quay, a Veto comes only 6 blocks after the backlog's last. With the veto on, an operator makes one more call to Keelchain a second.

Reasoned, and not tried: a node that learns each header only with its block, as from a peer that feeds it slowly on purpose, gives no such warning. Nor does one that falls behind while it still gains a block for every 6 that are mined.

## Review

An independent tester ran this on real processes, at a veto of 1. An honest claim that was mined just before the outage was not vetoed during a slow sync.
But the fix can keep a Veto from coming at all. With Quay out of reach, and a node that got 7 blocks at a time and always ended one short of its best header, a claim reached its Take unvetoed, in 2 runs of 2. The code before the fix vetoed it at depth 27, and so did the new code when each burst ended level.
By reading, each burst renews the wait, while `left_at` moves only once a backlog has ended, so the limit for a claim's last 12 blocks never applies.
