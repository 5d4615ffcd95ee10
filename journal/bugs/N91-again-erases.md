# N91: `--again` erases the record of an unfinished command, which then pays twice

Component: wallet
Status: fixed
Tests: `a_payment_that_again_has_passed_over_is_still_finished_by_its_own_command`

## How it showed

An independent tester found it, on real processes. One `deposit 1` waited for its mint while `deposit 1 --again` ran in another terminal. The first was killed and run again, and made a third deposit.

## Cause

To pass over an equal payment was to delete its record, though its own command had not reported it. And a command took the first equal record for its own, whatever its count of `--again`.

## Fix

A command skips the records with a lower count, and takes the one with its own count before any other.
It deletes one only if that record's command has already failed for it, as in doubt or over a day old, and so has told the user. Such a record would otherwise stand in the way for ever.

## Cost

An interrupted command that is never run again keeps its record. The next equal command without `--again` finishes that payment and says so, or after a day fails once. The wallet's file has a new field.

## Review

An independent tester reran the first case on real processes, and two payments were made where two were meant. It found new harm: if the passed-over Keelchain payment never reached the node, the `--again` command signs the same transaction, and both commands report it as their own. One payment was made of two, 3 times of 3, where the programs from before the fix made both.
