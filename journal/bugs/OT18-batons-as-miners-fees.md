# OT18: The books call batons miners' fees

Component: operator
Status: fixed
Tests: `the_batons_of_new_lanes_are_upkeep`

## How it showed

An independent test let a bridge grow from 32 lanes. The books showed 7.97 coins of miners' fees, where miners got 0.02.

## Cause

A Payout's fee was whatever the key lost beyond the users' coins. The audit counted it the same way.

## Fix

What goes into batons is upkeep, in the books and in the audit. The test was seen to fail without the fix. The case that first showed it passes on real processes. [Exact books](../exact-books.md) has the options and the cost.
