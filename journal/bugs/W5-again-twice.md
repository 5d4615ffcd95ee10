# W5: A command with `--again` pays twice when it is repeated as its error advises

Component: wallet
Status: fixed
Tests: `a_command_with_again_that_is_run_again_as_its_error_says_pays_once`, `a_command_knows_its_own_payment_whether_it_has_again_or_all`, `a_command_for_all_with_again_does_not_pass_over_its_own_rejected_payment`

## How it showed

In an independent review `send --again` got no answer, was repeated, and paid twice.

## Cause

`--again` dropped every record of an equal payment, the command's own included.

## Fix

`--again` is now counted, and each record, pending request and rejected request notes the count of the command that made it. A command passes over only payments with a lower count. So no command can pass over its own, whether that is unanswered, rejected, in doubt or old.

## Cost

To pass over an interrupted `--again` takes `--again --again`. The wallet's file has a new field.

## Review

An independent review found one command that passed over its own payment: `send all --again`, when its rejected request had landed and `all` had since come to another amount. The check for a payment in doubt compared amounts.
It now uses the same test of equality as `--again` does, and the third test fails without that. The review also found [N65](N65-shallow-rival.md) in these commands. No existing test was changed.

A second review read that mend, and found no fault.
