# K44: Eight small faults of lenders, signals and clocks

Status: open
Tests: none yet

## How it shows

Reasoned. A lender may advance from a stale tip, pay for refused offers, or overcharge a Sweep's fee; names are looked up on shared threads; a signal can be replayed; a cancelled claim's Claim costs no bond; a clock once ahead stays trusted; and a starved sequencer's restart stalls Quay for seconds.

## What to try

Each is a small check, but for the cancelled claim, where a cure would let a stranger take an honest bond.
