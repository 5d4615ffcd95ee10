# VA1: A standby that is upgraded before its primary pays keys again

Component: Wallet service
Status: fixed
Tests: `a_standby_that_version_2_found_whole_refuses_if_the_old_service_has_paid_since`, `the_nonces_of_payouts_from_before_keys_pay_nothing_without_one`

## How it showed

An independent test upgraded Quay to rules 4, and started 2212981f's service once on a copy of the database. b1c5baa3's service then paid an order with no key. After a failover the standby paid that order again.

## Cause

A database checked once that it had every payout with no key, and never again, on the guess that none was made any more. Rules 4 still took them.

## Fix

Rules 5 reject a payment with no key that has one of the old service's nonces, which makes the guess true. The service waits for those rules before it checks, and the migration to version 3 makes every database check once more. See [Old services beside new ones](../old-services.md).

## Cost

A database that was started with `--forget-old-keys` needs that option once more.
