# N69: With the veto on, an operator that was down for six hours vetoes honest claims if it is slow to catch up with Quay

Status: open
Tests: `an_operator_that_takes_a_minute_to_catch_up_vetoes_no_honest_claim` (expected to fail)

## How it showed

An independent review of [N40](N40-restart-spares-forged-claims.md) briefed a vetoer with the state that its operator had left, as the driver does until it has caught up. A minute later it vetoed an honest claim from its absence.
The race was not run with real processes. The fault is older than N40, and the owner's consent doesn't prevent it.

## Cause

Once the vetoer has read Keelchain, a claim that is `release_blocks` deep gets only `doubt_ms`, 8 seconds, to show its approval. N40's wait of 6 blocks is only for approvals that the operator's copy of Quay already shows.

## What to try

Give every claim that wait after a start, unless its Take is near.
