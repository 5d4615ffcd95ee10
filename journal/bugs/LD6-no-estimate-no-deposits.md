# LD6: With no fee estimate and full blocks, no deposit is minted

Component: signing
Status: fixed
Tests: `with_no_estimate_quays_going_rate_is_what_full_blocks_cost`

## How it showed

In an independent test, blocks were full at 10 times normal fees, and the members' node gave no estimate. A deposit of 100 coins timed out.

## Cause

With no estimate, sequencers reported the normal rate, or the mempool's floor, which rises only when the mempool is full. A Sweep pays at most 4 times what they report.

## Fix

With no estimate, a sequencer reads up to 2,000 of its node's waiting transactions, and reports the rate that gets ahead of a block's worth. Voids and withdrawals' fees go by the same report.

## Cost

While a node has no estimate, its sequencer lists its mempool once a block.

## Weighed, and not built

A ceiling that rises while Sweeps go unmined would let coordinators burn a deposit by withholding them. Blocks don't carry their inputs' values, so their rates would take a call for each input.

## The first case again

The deposit timed out without the fix, and was minted in 6 blocks with it. The test itself was not run without the fix.
