# K64: A lender loses an advance whose deposit is double-spent

Status: open
Tests: `a_double_spend_costs_the_lender_nothing`

## How it shows

Up to 1,210 coins, even in a shallow reorg that follows a deeper one (derived).

## Cause

An advance is final, and its deposit isn't.

## What to try

Probably nothing, since that risk is what a lender sells. That argument has yet to be attacked.
