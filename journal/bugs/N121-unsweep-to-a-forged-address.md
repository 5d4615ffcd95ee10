# N121: Nine sequencers can have an honest operator sign an Unsweep that pays them

Component: operator
Status: fixed
Tests: `sequencers_alone_take_no_lot_through_an_operator_that_was_down_for_a_week`, `nor_before_its_depositor_could_take_a_refund`, `nor_by_an_unsweep_that_was_signed_before_the_deposit_was_made`

## How it showed

An independent tester found it in [the Unsweep](../unsweep.md), before that was released, by a test in memory. An operator that had been down for a week was served a fork, on which a deposit of 400 coins paid the sequencers' own address.
The fork's plan had the same txid as the one that honest operators signed. The operator signed its Unsweep, and the sequencers took the deposit.

## Cause

A Sweep's txid doesn't commit to what its deposits paid, and the operator took Quay's word for that. Signers also signed a Sweep that was overdue already.

## Fix

A Sweep's txid commits to its deposits' addresses and amounts, as [N122](N122-unsweep-of-a-vanished-deposit.md) tells. Signers refuse a Sweep that is due within four days.
At first an operator looked each deposit up at its own Keelchain node instead. That couldn't check a deposit that Keelchain lacked, which left [N145](N145-unsweep-in-two-hops.md) and N122, and it is gone.

## Cost

That of N122.

## Review

An independent tester ran the lookup on real processes at production's timeouts: a late Sweep of 500 deposits was unswept and not minted for, and after a reorg took a deposit, the replacement that waits for its Unsweep went through. That vanished deposit was not mined again.
By a test in memory, the tester found a way round the fix that needs no reorg. Signers don't check a deposit that Quay calls older than their view, so nine sequencers can have them sweep the output of a true Unsweep before it exists, and then have a forged Unsweep of that signed: it took 399.9996 of 400 coins.
