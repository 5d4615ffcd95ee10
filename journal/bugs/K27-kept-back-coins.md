# K27: A poor operator keeps 7 coins from withdrawals, and one cheat can make it skip the oldest batch

Component: operator
Status: fixed
Tests: `a_poor_operator_with_just_enough_stake_outputs_fronts_what_it_has`

## How it showed

In a test by the first reviews, a lone operator with 10 coins, and as many stake outputs as Quay asks for, left a withdrawal of 6 unpaid for 2 hours. With ample stake outputs it paid.

## Cause

It kept the price of a stake tree whenever its stock was under twice the target, even if it had no need to buy one, or couldn't.

## Fix

Those coins are kept only from a batch that is under 4 blocks old, which a richer operator may yet pay. From an older one the operator keeps only the price of a tree that it is buying.

## Cost

If no other operator pays, withdrawals can take an operator's last coins. Should its stake outputs then run out before it is repaid, it is left out of new lots until then.

## The order of batches

That is unchanged, by this reasoning and with no test. The order decides only which batches an operator pays when it can't afford them all. Then some withdrawal is late in any order, for want of coins.
Putting the oldest first for everyone is what once made 40 operators [pay no more than one](../admission.md#the-cliff-in-capital).

## Review

An independent tester only read the change, and found no harm beyond its stated cost. Its test lost only its mark as an expected failure, and the planted bug changed only in a function's arguments.
