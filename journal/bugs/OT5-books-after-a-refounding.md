# OT5: After a refounding the books invent a profit

Component: operator
Status: fixed
Tests: `an_earlier_bridges_payouts_are_payouts_and_its_upkeep_is_not_the_owners`, `a_payout_that_quay_never_credited_is_not_money_that_the_owner_took`

## How it showed

An independent test refounded a bridge after six Payouts. The books showed a profit of 0.2976 coin for a loss of 0.0006, and 7.8 coins taken out by an owner who took none.

## Cause

A Payout was known by its baton's script, which a new bridge doesn't know. Its outputs then counted as sent, and its baton's input, whose value was never looked up, as a gain from fees.

## Fix

A Payout is known by its stamp and receipt, and a Claim whatever operator's number it has, since a refounding may renumber them. Other payments of that time are shown as not explained. The test was seen to fail without the fix. The case that first showed it passes on real processes. [Exact books](../exact-books.md) has the options and the cost.
