# N148: If Keelchain drops a payment that the wallet has reported, an equal one gets the same txid, and only one is made

Status: open
Tests: none yet

## How it shows

An independent tester found this sibling of [N130](N130-two-payments-one-transaction.md), in 2 runs of 2 on real processes. `ferry wallet pay` printed its txid, and Keelchain's node was restarted before the next block.
A second equal `pay` printed the same txid, so a payer who checks each finds both confirmed. `deposit --no-wait` does the same. No coin is lost.

## Cause

A payment's record goes once its result is printed, so its coin looks free, and the same transaction is built again.

## What to try

Keep the record until the payment is mined, reserve its coins, and send it again at the next command. That would end [K41](K41-dropped-deposit.md) for the command line too.
