# K17: Reorgs that leave no block standing between them break the 2 hours

Status: open
Tests: `a_withdrawal_is_paid_in_time_though_reorgs_leave_no_block_standing`

## How it shows

Every block that holds the Payout is replaced by empty ones, until the chain has grown by 12. The first block that stands pays it. `scenarios/check/beyond/small-every-cheat.toml` shows it on real processes.

## Cause

No block took any transaction.

## What to try

Probably nothing. That argument has yet to be attacked.
