# K63: All operators together can rob the vault, a reorg of 6 stops Quay, and four absent sequencers stop payouts

Status: open
Tests: `all_operators_colluding_rob_the_vault_with_or_without_the_veto`

## How it shows

The trust tests show these.

## Cause

Each is outside the brief's assumptions.

## What to try

Probably nothing. That argument has yet to be attacked.
