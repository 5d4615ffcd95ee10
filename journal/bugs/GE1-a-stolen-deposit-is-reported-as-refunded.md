# GE1: A stolen deposit is reported as refunded

Component: Rules
Status: fixed
Tests: `a_theft_by_the_key_path_is_no_refund_and_raises_an_alarm`, `nor_is_one_by_a_rescue_leaf_after_the_timeout_with_a_refunds_sequence`, `one_transaction_can_refund_a_deposit_and_take_two_others_which_raises_one_alarm`

## How it showed

A review read `bury_deposit_spend`. Any buried spend of a deposit but a known Sweep made it `refunded`, with no alarm. That includes a theft by the keys of an old address, and a Sweep that Quay has forgotten.

## Cause

Quay's facts said only whether a transaction took some script path. Both wallets told a Refund by its nSequence, which any spend after the timeout can copy.

## Fix

Facts list the deposits that a transaction spends by the Refund's leaf, input by input. That is the only leaf of an address that ends in a timelock, and both wallets now look at it too.
Any other spend makes the deposit `lost`, except a Sweep that came a week late, whose Unsweep returns it. Before burial, a spend that is too early for a Refund shows as `diverted`.

Quay raises one alarm for each roster. Alarms are kept for good, and whoever has an old roster's keys could otherwise add a row for each dust payment to itself.
The alert is apart from `BreachRecorded`, so that it can't hide a later theft from the vault.

## What is left

A theft after the timeout shows as `refunding` on Quay until it is buried. Rows that were archived before rules 5 can't change, so a theft from then still reads `refunded`.
