# N263: A command that is killed after it gives a payment up never says so

Component: wallet
Status: fixed
Tests: `a_dropped_payment_is_neither_cancelled_by_the_next_nor_taken_for_it`

## How it showed

An independent tester killed `pay` just after its save. The rerun spent the dropped payment's coin and ended well, and only `status` showed that a payee was unpaid. Random kills met it twice in about 700 payments.

## Cause

The wallet saved first, and told its user afterwards.

## Fix

It tells first.

## Cost

The news is printed twice: as a warning, and in the error.

## Review

An independent tester killed `pay` just after its save, 40 times on real processes. Each time the news had been printed.
