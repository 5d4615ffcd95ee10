# N610: After a reorg, one cheat could make a withdrawal late for 0.014 coin

Component: operator
Status: fixed
Tests: `a_cheat_that_is_always_first_with_a_cheap_part_makes_nobody_late`

## How it showed

An independent review had a reorg of 5 take a cheat's Payout. The cheat then took each of the five blocks left with a partial Payout at 70 times the normal rate. It bribed nobody.

## Cause

A block that was lost to a part counted as missed only if the honest operator had sent a Payout of its own. Each part was there first and paid enough, so it sent none, and its bid never climbed.

## Fix

The block also counts if the operator saw the part and could have paid the whole.
