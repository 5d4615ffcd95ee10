# GF1: Webhooks send an advanced deposit twice, and some transfers twice

Component: indexer and webhooks
Status: fixed
Tests: `each_change_of_a_balance_is_one_event`

## How it showed

A review of the guides found that only bold warnings kept a receiver from a double credit. An advanced deposit came as `deposit.advanced` and again as `deposit.minted`. A transfer between two listed accounts came as two `transfer` events, of which one had `as_payer`.

## Cause

An event described a thing, and each receiver had to work out what that did to whose balance.

## Fix

An event now has an `account` and a `change`, from the same movements as an account's list of changes. A type that calls for a credit comes only with that credit: the other events are `transfer.sent`, `deposit.settled`, `advance.paid` and `advance.repaid`.
Members' adjustments and genesis balances are sent too, so that the changes add up to the balance.

New types for the credits themselves would have been tidier. But an old receiver answers 200 to a type that it doesn't know, and would have missed every payment in silence. So credits keep their types and their ids.

## Cost

A receiver that counted debits from `as_payer` events must change. A webhook for every account gets two events for each transfer, in place of one.
