# OT12: The books take a whole migration fee for a loss

Component: operator
Status: fixed
Tests: `a_migration_costs_only_what_is_not_minted_back`

## How it showed

An independent test replaced a sequencer. An owner who had put in 110 coins was shown 110.00157887, and the profit was short by as much.

## Cause

Most of the fee is minted back. Nothing posted that, so it fell to the owner's money.

## Fix

The buried Sweep is posted, with the fee less its share of the miner's. A tally in Quay would have been shorter, but would have left every earlier migration wrong. Until the Sweep is buried, the whole fee counts as upkeep. The test was seen to fail without the fix. The case that first showed it passes on real processes. [Exact books](../exact-books.md) has the options and the cost.
