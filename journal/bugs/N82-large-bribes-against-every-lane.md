# N82: Bribes of about 0.1 coin against every Payout make a long queue late

Status: open
Tests: `and_through_bribes_of_2500_times` (expected to fail)

## How it showed

A developer found it while fixing [N56](N56-bribes-against-every-lane.md). The test is that one's, with bribes of 2,500 times the going rate. Those of 600 times are outbid in time.

## Cause

An operator bids over a sixteenth of its ceiling only for a batch that has itself missed blocks, and is near its own deadline. That leaves no time for the rounds behind it.

## What failed

With no such limit, the queue was paid in time under bribes of up to 9,000 times. But in the simulation's `--shifting` seed 114, with no cheat, reorgs held up one batch, and the next then bid far over 0.1 coin before it had missed a block.
A miner could have had that at will. Coins come before time, so the limit stays. The withdrawals are paid or reclaimed in the end.
