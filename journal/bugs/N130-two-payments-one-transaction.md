# N130: Two equal Keelchain payments are both reported as paid, and one is made

Component: wallet
Status: fixed
Tests: `two_equal_payments_are_both_made_though_the_first_did_not_reach_keelchain`

## How it showed

An independent tester found it, on real processes, in the fix of [N91](N91-again-erases.md). `pay 1` didn't reach Keelchain's node, and `pay 1 --again` succeeded. The first was run again as it advised, and printed the second's txid. `deposit` did the same.

## Cause

The first payment's record stayed, but Keelchain showed its coins as free. The second spent them on the same output, and the first took that transaction for its own.

## Fix

A new payment spends no coin of an unfinished one with the same output. If the other coins aren't enough, it fails and says to finish the first.
Deleting the first record would not do: its command may still be running in another terminal.

## Cost

A second equal payment needs coins of its own, as it does while the first is in the mempool. Other payments may spend those coins, and the first command then says that nothing was paid.

## Review

An independent tester reran the first case of `pay` on real processes, and also three equal payments and two at once: all were made. If the first was reported as paid and Keelchain's node then restarts, a second equal `pay` or `deposit` still prints the same txid, and one payment is made.
