# OT11: The books take a drained refund for a gain from miners' fees

Component: operator
Status: fixed
Tests: `a_drain_that_refunds_a_migration_fee_takes_it_off_upkeep`

## How it showed

An independent test let a leaver's migration fee time out, and drained the key. The books showed a gain of 0.00158 coin from bumping, and kept the fee under upkeep.

## Cause

A refund was one of the listed cases only if no input was the wallet's. A drain of nothing but the fee touched none of the key's scripts, and was not seen at all.

## Fix

A migration fee is followed until it is spent, as a stake is, and comes off upkeep in any transaction that refunds it. The test was seen to fail without the fix. The case that first showed it passes on real processes. [Exact books](../exact-books.md) has the options and the cost.
