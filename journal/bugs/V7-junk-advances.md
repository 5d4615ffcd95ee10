# V7: Junk advances keep withdrawals out for 44 fees a block

Status: open
Tests: `advances_that_are_refused_at_a_glance_hold_up_no_withdrawal`

## How it shows

The first independent reviews found it.
A withdrawal waited 244 of Quay's blocks, and was turned away 236 times.

## Cause

An advance uses budget for each deposit that it names, and pays one fee.

## What to try

Charge a fee for each, or budget only as far as its first refusal.
