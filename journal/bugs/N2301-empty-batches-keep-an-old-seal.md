# N2301: An unpaid refill or opening of lanes keeps an old seal in use

Component: rules
Status: fixed
Tests: `a_refill_that_nobody_pays_keeps_no_earlier_seal_in_use`, `nor_do_openings_of_lanes_however_many`

## How it showed

An independent test of [TA4](TA4-unaffordable-batch-keeps-an-old-seal.md)'s fix found it by reading. With no operator to pay such a batch, its baton stayed under the replaced sequencer's seal for good, which holds up later replacements.

## Cause

That fix voided only batches with withdrawals. Unpaid empty ones also counted among the 16 moves at a time, so 16 of them would have stopped every other lane's move too.

## Fix

They are voided after 2 hours like any other, and count as moves only from then. Both tests were seen to fail.

## Cost

A low baton pays for up to two more Voids at each replacement.
