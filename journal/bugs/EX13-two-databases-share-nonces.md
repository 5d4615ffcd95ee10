# EX13: Pending payouts hide another database's payments

Component: wallet service
Status: fixed
Tests: `a_lost_database_is_noticed_and_no_address_goes_to_a_second_customer`, `each_key_is_paid_once_or_never_and_every_final_answer_is_true`

## How it showed

An independent test failed over and back around a halt of Quay. Five keys were paid twice, and five never. A review had found it by reading, as R1.

## Cause

Both databases counted nonces from one start, and the first's pending payouts held the nonces that the second spent on other keys.

## Fix

[Payment keys](../payment-keys.md). A spent nonce whose key is free only means that the payout needs another nonce.

The first of its tests fails without the fix, though only because the second database refuses to start. The case that first showed it passes.
