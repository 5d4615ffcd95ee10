# N121: Nine sequencers can have an honest operator sign an Unsweep that pays them

Status: fixed
Tests: `sequencers_alone_take_no_lot_through_an_operator_that_was_down_for_a_week`, `nor_before_its_depositor_could_take_a_refund`, `nor_by_an_unsweep_that_was_signed_before_the_deposit_was_made`

## How it showed

An independent tester found it in [the Unsweep](../unsweep.md), before that was released, by a test in memory. An operator that had been down for a week was served a fork, on which a deposit of 400 coins paid the sequencers' own address.
The fork's plan had the same txid as the one that honest operators signed. The operator signed its Unsweep, and the sequencers took the deposit.

## Cause

A Sweep's txid doesn't commit to what its deposits paid, and the operator took Quay's word for that. Signers also signed a Sweep that was overdue already.

## Fix

An operator looks each deposit up at its own Keelchain node, and signs only if it paid the address and amount that Quay says. Signers refuse a Sweep that is due within four days.
A deposit that Keelchain lacks can't be checked, and [N122](N122-unsweep-of-a-vanished-deposit.md) is what that leaves.

## Cost

One call to Keelchain for each deposit of an overdue Sweep, until its Unsweeps are signed. No run on real processes has made that call.
