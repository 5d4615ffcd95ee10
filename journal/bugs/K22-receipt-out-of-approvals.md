# K22: A receipt whose 32 approved spends all name lost funding is stuck for good

Status: open
Tests: `a_receipt_is_cashed_though_all_of_its_approved_spends_have_lost_their_funding`

## How it shows

Reorgs take the funding of 32 approved Cashes, one each. A week later Quay still refuses a Cash that needs no funding. After 31 it approves one.

## Cause

A receipt has a fixed number of approvals, and each may depend on a coin that has gone.

## What to try

Always allow one Cash that needs no funding.
