# EX12: The refund wallet can't refund a customer's deposit

Component: wallet service
Status: fixed
Tests: `the_wallet_of_the_descriptor_refunds_a_customers_deposit`

## How it showed

In an independent test a customer paid less than the least deposit. The wallet of the refund descriptor said that nothing was due.

## Cause

`refund` used only key 0, and customers start at 1.

## Fix

It asks Quay how far customers' addresses go, a thousand at a step, as [EX14](EX14-address-given-twice.md) allows, and refunds those too. `--range` names them while Quay is down.
A wallet with no customers pays for one more read. The service still has no list of payments that were never minted.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
