# K15: Admission goes by the past pace of payouts, so withdrawals can be accepted and then be late

Status: open
Tests: none yet

## How it shows

Reasoned. There is no limit while very few batches are paid, or just after a handover.

## Cause

Quay can't know the future pace.

## What to try

Count steady small payments as paying, and skip a handover's Voids.
