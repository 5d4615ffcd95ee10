# N134: `status --all` leaves out a swept deposit whose address Quay has dropped

Component: wallet
Status: fixed
Tests: `status_lists_a_swept_deposit_whose_address_strangers_have_pushed_out`

## How it showed

An independent tester found it, on real processes, as a way round the fix of N96. Strangers opened more than `addresses_max` addresses after a deposit was swept. The wallet listed no deposit, and said that the list was whole.

## Cause

It asked a node for the account's deposits only if the address's row listed 16, and that row was gone.

## Fix

It always asks. If no node answers that call, it says that some may be left out.

## Cost

Every `status` makes one more call to Quay.

## Review

An independent tester reran the first case on real processes, and the deposit was listed in 2 of 2 trials. What `status` does when no node answers the new call was only read: a refusal as overloaded would fail the whole command.
