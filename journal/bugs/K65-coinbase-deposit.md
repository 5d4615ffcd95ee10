# K65: On real Bitcoin, a coinbase paid to a deposit address would hold up its pool for 100 blocks

Component: rules
Status: not a bug
Tests: `a_coinbase_that_pays_a_deposit_address_joins_no_pool`

## How it shows

The first reviews listed it, from the project's own documents and journal.
It doesn't. In the test a coinbase and an ordinary payment reach one address in one block. Quay sees only the payment, and mints it.

## Cause

The finding was out of date: `View::connect` leaves out a coinbase, so no plan can hold one. Such a payment is never minted, and its owner takes it back by a Refund. That was [a bug of its own](N1100-coinbase-deposit-is-never-seen.md).
