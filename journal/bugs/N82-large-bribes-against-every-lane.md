# N82: Bribes of about 0.1 coin against every Payout make a long queue late

Component: operator
Status: open
Tests: `and_through_bribes_of_2500_times` (expected to fail)

## How it showed

A developer found it while fixing [N56](N56-bribes-against-every-lane.md). The test is that one's, with bribes of 2,500 times the going rate. Those of 600 times are outbid in time.

## Cause

An operator bids over a sixteenth of its ceiling only for a batch that has itself missed blocks, and is near its own deadline. That leaves no time for the rounds behind it.

## What failed

With no such limit, the queue was paid in time under bribes of up to 9,000 times. But in the simulation's `--shifting` seed 114, with no cheat, reorgs held up one batch, and the next then bid far over 0.1 coin before it had missed a block.
A miner could have had that at will. Coins come before time, so the limit stays. The withdrawals are paid or reclaimed in the end.

## What was tried

The limit was raised to a quarter of the ceiling for a batch that had itself missed one block, so that no bid was dear before its batch had been left out. Of the test's 33 withdrawals, 29 were then in time, and 4 still waited 21 blocks.
Each round needs a block to miss and may be another operator's for one more, and the first round isn't mined until block 7. A miner would also get up to 0.275 coin for leaving a later batch out once. So it was undone.

## The price

`two_hours_of_those_bribes_cost_over_half_a_coin_a_lane` adds up the bribes of 12 blocks, one for each Payout that Quay approves, on 11 lanes. [The limits](../../docs/limits.md) have the sum.
Bribes of a quarter of that size make nobody late. Nothing queues until all 190 of a real bridge's lanes are held.
