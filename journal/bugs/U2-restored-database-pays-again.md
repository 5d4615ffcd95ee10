# U2: A restored database pays a pending or forgotten key again

Component: wallet service
Status: fixed
Tests: `a_backup_of_pending_payouts_learns_which_were_paid_and_which_cancelled`, `a_lost_database_is_noticed_and_no_address_goes_to_a_second_customer`, `its_payouts_are_made_once_and_a_database_that_lacks_them_pays_nothing`, `of_all_stored_orders_that_are_sent_again_only_the_one_that_never_landed_is_paid`

## How it showed

[An independent review](../runs/review-of-business.md) found it, and the reference gave steps by hand in place of a fix.

## Cause

The database was the only record of its keys.

## Fix

[Payment keys](../payment-keys.md). Keys that version 1 of the database paid are still recorded only there, and a copy that lacks them refuses to pay.
Customers' references are still only in the database. They are private, so they can't go on Quay.

Without the fix these tests end early, since a second database refuses or exits, so none was seen to pay twice. It had no script of its own.
