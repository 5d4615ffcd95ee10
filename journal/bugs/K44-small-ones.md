# K44: Eight small faults of lenders, signals and clocks

Status: open
Tests: `a_node_whose_fast_clock_was_corrected_refuses_blocks_that_are_as_far_ahead`

## How it shows

The first reviews listed it, from the project's own documents and journal.
The test shows one: ten hours after their fast clocks were corrected, sequencers still allow a block that is an hour ahead. The others are reasoned.
A lender may advance from a stale tip, pay for refused offers, or overcharge a Sweep's fee; names are looked up on shared threads; a signal can be replayed; a cancelled claim's Claim costs no bond; a clock once ahead stays trusted; and a starved sequencer's restart stalls Quay for seconds.

## What to try

Each is a small check, but for the cancelled claim, where a cure would let a stranger take an honest bond.
