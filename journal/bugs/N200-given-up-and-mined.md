# N200: A payment that is given up and made anew can be mined beside its replacement, or can't be made anew

Component: TypeScript client
Status: fixed
Tests: `no_cancelled_payment_can_be_mined_beside_whatever_is_paid_in_its_place`, `payments in place of two that were given up spend a coin of each`, `an equal payment never has the txid of one that was given up`

In TypeScript the fix below has given way to [one rule](../typescript-payments.md), which also ends the cases that it left.

## How it showed

An independent tester found it in the fix of [N148](N148-two-commands-one-txid.md). If a larger coin had come meanwhile, the new payment spent that, and whoever kept the old one could have both mined: always on the command line, and in TypeScript after two to one address.
And after a reorg that bars a txid, the equal payment in TypeScript had that txid, and was refused.

## Cause

The command line forgot a payment that was declined. TypeScript kept one coin for each payee, and forgot the txid.

## Fix

Both keep such a payment until a spend of its coins is buried. A new payment to that address spends a coin of it first, and on the command line so does one to any other, if that address has none. Its fee rises by a unit a vbyte until its txid is new.

## Cost

A little more fee. A payment to someone else may take that coin first. If that one is then dropped too, the old payment can still be mined beside its replacement. A PSBT that was exported before the payment was given up may spend other coins.
The web wallet showed nothing of a payment that was given up, until [N224](N224-given-up-payment-unseen.md).

## Review

An independent tester made payments anew on the command line after a reorg that barred their txids, and each was paid once. The TypeScript part was only read. [N197's review](N197-declined-payment-sent.md#review) has two faults that came of keeping payments that are given up.

## Since

The command line no longer gives a payment up by a mark. It [cancels it, and pays that address nothing until the cancellation is buried](../replacing-payments.md), which closes the costs above.
