# V7: Junk advances keep withdrawals out for 44 fees a block

Status: fixed
Tests: `advances_that_are_refused_at_a_glance_hold_up_no_withdrawal`

## How it showed

The first independent reviews found it.
A withdrawal waited 244 of Quay's blocks, and was turned away 236 times.

## Cause

An advance uses budget for each deposit that it names, and pays one fee.

## Fix

An advance pays Quay's usual fee for each deposit that it names. Using up a block's budget now takes from 1,600 fees, with one deposit in each, to 6,500 (derived). A block of transfers takes 4,096.

Charging the budget only as far as the first refusal would not have done. The junk would still fill a block's bytes for under 400 fees, and it could name real deposits.

## Cost

A lender pays a fee for each deposit of an offer, even one that a rival beats. It doesn't weigh that against what it earns, which for the least deposits is less.
