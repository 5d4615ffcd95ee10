# R6: `withdraw --id` succeeds after its withdrawal came back

Component: wallet
Status: fixed
Tests: `a_queued_withdrawal_is_cancelled_and_a_batched_one_says_why_not`

## How it showed

A review found it by reading, and an independent test showed it. After a reclaim the same command printed its old result, and exited with 0.

## Cause

[N411's check](N411-cancelled-id-called-paid.md) covered only payments on Keelchain.

## Fix

A repeat reads each withdrawal that it hasn't seen paid, and fails if one came back, or if no indexer says. Such a repeat needs Quay.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
