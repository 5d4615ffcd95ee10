# W1: After a failover, a deposit is credited to nobody

Component: Wallet service
Status: fixed
Tests: `a_standby_credits_a_customer_that_it_was_never_told_of_and_gives_the_same_address`, `two_copies_that_are_asked_at_once_agree_on_every_customer`, `a_customer_of_version_2_keeps_its_address_and_becomes_known_to_every_copy`, `test_a_day_with_a_deposit_that_has_no_customer_does_not_close`

## How it showed

In an independent test a customer signed up after the last backup. The standby gave another address, and listed the customer's deposit with no reference. The example back end closed that day as balanced.

## Cause

The database was the only record of which key was whose.

## Fix

The request that opens an address leaves its reference on Quay, encrypted, and every copy reads it there. See [Customers on Quay](../customers-on-quay.md). The example fails on a deposit that has no customer.
