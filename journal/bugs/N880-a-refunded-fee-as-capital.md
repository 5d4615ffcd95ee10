# N880: An operator's books take a refunded migration fee for coins paid in

Component: operator
Status: fixed
Tests: `a_refunded_migration_fee_costs_only_its_refunds_fee`

## How it showed

An independent check found a profit that was 0.003 coin too low. The fee stayed in upkeep, and its Refund counted as new capital.

## Fix

A Refund spends none of the wallet's coins, so it looked like any payment to it. The books now remember the outputs that they posted as upkeep, and take what comes back from one off that item.
