# PF9: An operator's migration fee that times out is neither minted nor refunded

Component: operator
Status: fixed
Tests: `an_operator_takes_back_a_migration_fee_that_has_timed_out`

## How it showed

An independent tester found that after an outage longer than a deposit's timeout, fees of 0.0016 coin stayed refundable, even once their operator had left and drained its wallet.

## Cause

No code made a Refund with an operator's key.

## Fix

A running operator refunds, to its wallet, each of its own deposits that Quay shows as waiting past the timeout. Quay forgets a deposit after twice that, so `drain` doesn't ask it:
it scans Keelchain for the key's address under every roster.

## Cost

An operator's books show the Refund as coins paid in, and keep the fee under upkeep. A fee that Quay forgot while its operator was down waits for `drain`, which reads one row for each roster.

## Review

An independent tester reran the case that first showed it, on real processes, and no fee was left. In a second run, at production's timeouts, Quay had forgotten the fee while its operator was down, and it was spent once the operator had run `drain`. Nothing was found.
