# YG1: After an outage, small bribes can keep overdue withdrawals unpaid for over 12 more blocks

Component: Operator
Status: fixed
Tests: `cheats_that_pay_in_parts_get_nobody_paid_twice_or_late`

## How it showed

In seed 2 of that test the one honest operator came back at block 21, and a withdrawal from before was still unpaid at block 33. Its batch waited six blocks in its lane, through two reorgs.
Cheats then took each block with a partial Payout, and a bribe of 40 times the going rate.

## Cause

A bid that is being kept out skips up its ladder, so as to win in time. It went by the age of the withdrawals that could still keep their 2 hours. These could not, so it climbed from the bottom, and needed seven missed blocks to pass that bribe.

## Fix

An operator notes since when it has followed every block. For withdrawals from before then, it also counts the 2 hours from that block. That raises a bid to a sixteenth of the ceiling at most, and only after two missed blocks.
The test was seen to fail first.

Hurrying every overdue batch would have been simpler. But when operators are short of coins most batches are overdue, and each that two full blocks passed over would cost 0.06 coin (derived).
