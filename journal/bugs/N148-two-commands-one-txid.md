# N148: If Keelchain drops a payment that the wallet has reported, an equal one gets the same txid, and only one is made

Component: TypeScript client
Status: fixed
Tests: `a_dropped_payment_is_neither_cancelled_by_the_next_nor_taken_for_it`, `a_dropped_payment_that_cannot_be_made_is_reported_and_holds_no_coins`, `a dropped payment is neither cancelled by the next nor taken for it`, `a payment in place of one that was given up spends its coin`, `a payment is watched until it is buried, and one that is just mined is not dropped`

## How it showed

An independent tester found this sibling of [N130](N130-two-payments-one-transaction.md), in 2 runs of 2 on real processes. `ferry wallet pay` printed its txid, and Keelchain's node was restarted before the next block.
A second equal `pay` printed the same txid, so a payer who checks each finds both confirmed. `deposit --no-wait` does the same. No coin is lost.

## Cause

A payment's record went once its result was printed, so its coin looked free, and the same transaction was built again. An unequal payment cancelled the first instead, with no word. The TypeScript wallet did the same.

## Fix

Both wallets keep a payment until a spend of its coins is buried, and look at those that they keep before they make another.
If one was dropped, the new payment fails and says so, since it may be meant to take the other's place. The next try is taken as meant.

Only `status` sends the dropped one again, if its user agrees. One that is declined, or that a new payment has failed for, is [given up](N197-declined-payment-sent.md), and never sent.
TypeScript throws `DroppedError` until `sendAgain` or `giveUp` is called. This also ends [K41](K41-dropped-deposit.md).

## Cost

A new payment fails once after a drop, and makes two more calls to Keelchain for each one that isn't buried. `status --yes` sends a dropped payment again however old it is, unless it is given up.
Only the file or the browser that made a payment knows of it. TypeScript doesn't report one whose coins another wallet has spent.

## Review

An independent tester reran the first case, which passes. It then found [N197](N197-declined-payment-sent.md), [N198](N198-interrupted-deposit-dropped.md), [N199](N199-made-payment-called-lost.md) and [N200](N200-given-up-and-mined.md). It did not try the browser.
