# BC1: A withdrawal from the vault that needs over eight escape outputs is never paid

Status: open
Tests: `more_than_eight_small_lots_pay_one_withdrawal` (expected to fail), `control_eight_small_lots_pay_one_withdrawal`

It is also known as U37.

## How it shows

In an independent test, every operator was gone and the vault held twelve lots of 20 coins. A withdrawal of 200 was still being reclaimed after 250 blocks. One of 150 was paid in 53.

## Cause

An escape payout spends at most eight outputs, to stay within v3's size, and pays whole withdrawals only. Its owner can take it back on Quay and ask again in smaller parts.

## Not reached

No fix was built. Paying in parts must split a withdrawal that clients, the archive and the audit know by one number and one ending. Merging the outputs first needs an announced payout that pays nobody, which looks the smaller change.
