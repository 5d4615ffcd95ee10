# N410: `--again` makes an `--id` pay twice

Component: wallet
Status: fixed
Tests: `again_makes_no_id_pay_twice`

## How it showed

An independent review killed `deposit 2 --id first`, and ran it again with `--again`, as the wallet's own messages suggest for other cases. It made a second deposit.
By reading, a command with no `--id` could also give up a named payment that was a day old, after which the named one paid anew.

## Cause

One more `--again` passed over any unfinished payment, and dropped one that was given up. Until its command ends, that record is all that ties an id to its payment.

## Fix

Between two commands with ids, the ids alone decide. A named record is dropped only by its own id, and only if no node can tell its outcome.
