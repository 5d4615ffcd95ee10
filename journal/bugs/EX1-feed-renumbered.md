# EX1: A transfer of nothing renumbers the feed

Component: wallet service
Status: fixed
Tests: `a_transfer_of_nothing_has_no_number_in_any_copy_of_the_feed`, `a_statement_may_leave_out_a_change_of_nothing_and_no_other`

## How it showed

An independent test sent an exchange 0 units. Its true statement failed `verify`. After a restore every later entry had a number one higher, and the guide's back end credited a deposit twice.

## Cause

The feed skips a stretch in which the account's row is unchanged. So a running service usually missed such a transfer, and one that read a long stretch listed it.

## Fix

No change of nothing is stored. `verify` takes a statement with or without one, since older databases may hold some, and those keep their numbers.

One case is past mending. If version 1 numbered such a transfer, and every copy that has it is lost, a rebuilt feed's later numbers are one lower. Nothing else records whether it was numbered.

The first of its tests was seen to fail without the fix. The case that first showed it passes.
