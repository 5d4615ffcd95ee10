# R9: One nonce blinds the check of databases for good

Component: wallet service
Status: fixed
Tests: `a_lost_database_is_noticed_and_no_address_goes_to_a_second_customer`

## How it showed

A review found it by reading, and an independent test showed it. A leaked key spent the last nonce of the service's range. A later backup then passed as current, and paid keys twice.

## Cause

`--lost-payouts` moved the count beyond the range that was checked.

## Fix

[Payment keys](../payment-keys.md). The first case was rerun with `--forget-old-keys` in place of the deleted option.
A thief who spends a nonce in that range can still make a new database ask for that option once. It blinds nothing.

The first of its tests fails without the fix, though only because the second database refuses to start. The case that first showed it passes.

Rerun on the programs of `f72f98c4`, from that copy: the restored database answered `paid` for the ten keys, and paid none again. A second reader found that the copy changes only the set-up.
