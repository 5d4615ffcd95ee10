# PF9: An operator's migration fee that times out is neither minted nor refunded

Status: open
Tests: `an_operator_takes_back_a_migration_fee_that_has_timed_out`

## How it shows

After an outage longer than a deposit's timeout, fees of 0.0016 coin stayed refundable, even once their operator had left and drained its wallet.
In the test a running operator leaves its fee unspent for three times the timeout.

## Cause

No code makes a Refund with an operator's key.

## What to try

Have the operator and `drain` refund their own deposits.
