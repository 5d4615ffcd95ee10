# H11: After an Escape, a lone small withdrawal can wait for ever for others to share its fee

Status: open
Tests: `so_is_one_of_a_hundredth`

## How it shows

A withdrawal of 0.01 coin was still escaping two weeks later. Its user can take the coins back on Quay.

## Cause

The tariff charges for a share of an operator's batch, which is less than a payout from the vault costs.

## What to try

Quote the cost of a whole escape batch while nobody pays.
