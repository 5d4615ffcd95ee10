# BC1: A withdrawal from the vault that needs over eight escape outputs is never paid

Component: rules
Status: fixed
Tests: `so_do_ninety_through_reorgs_while_smaller_withdrawals_are_paid_beside_it`, `more_than_eight_small_lots_pay_one_withdrawal`, `control_eight_small_lots_pay_one_withdrawal`

It is also known as U37.

## How it shows

In an independent test, every operator was gone and the vault held twelve lots of 20 coins. A withdrawal of 200 was still being reclaimed after 250 blocks. One of 150 was paid in 53.

## Cause

An escape payout spends at most eight outputs, to stay within v3's size, and pays whole withdrawals only. Its owner can take it back on Quay and ask again in smaller parts.

## Fix

While a waiting withdrawal is worth more than the eight largest free escape outputs, and there are more, Quay joins those eight. A join is an escape batch of no withdrawals, so it has the fee rises, the Void and the handling of reorgs that any other has.
It pays nobody, and so needs no announcement. The two tests that need a join were seen to fail first. The first case is now paid 64 blocks after its reclaim.

Paying in parts was not built. It would split a withdrawal that clients, the archive and the audit know by one number and one ending.

## Cost

About 6 blocks for each round of joins. The escape lane's baton pays for them, each with [at most a quarter of what it holds](TK1-joins-drain-the-baton.md), and the large withdrawal's fee refills it. At fees that it can't pay, the withdrawal waits, or its owner takes the coins on Quay.
