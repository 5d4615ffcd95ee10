# K52: Six dishonest sequencers can fork Quay, have one balance paid twice, and stop payouts for good

Status: open
Tests: `quay_forked_a_balance_is_withdrawn_twice_and_then_operators_stop_fronting`

## How it shows

The trust tests show the double payment.

## Cause

Six is past what any BFT protocol of 12 withstands.

## What to try

Nothing stops the fork. A command by which a lot's signers pay out balances would end the freeze.
