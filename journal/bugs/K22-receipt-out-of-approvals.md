# K22: A receipt whose 32 approved spends all name lost funding is stuck for good

Component: rules
Status: fixed
Tests: `a_receipt_is_cashed_though_all_of_its_approved_spends_have_lost_their_funding`

## How it showed

The first reviews had reorgs take the funding of 32 approved Cashes, one each. A week later Quay still refused another.

## Cause

A receipt had a fixed number of approvals, and each may depend on a coin that has gone.

## Fix

The limit grows by one for each week of the receipt's age. The operator and `ferryd operator cash` need no change, since they ask again whenever Quay has an approval left.

Always allowing one Cash that needs no funding would not do: a merged receipt holds only dust, and can pay no fee.

## Cost

Such a receipt waits up to a week. An operator can add one row a week to Quay's state for each receipt that it keeps.

## Review

An independent tester only read the fix, and found nothing.
