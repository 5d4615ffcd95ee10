# K27: A poor operator keeps 7 coins from withdrawals, and one cheat can make it skip the oldest batch

Status: open
Tests: `a_poor_operator_with_just_enough_stake_outputs_fronts_what_it_has`

## How it shows

A lone operator with 10 coins, and as many stake outputs as Quay asks for, leaves a withdrawal of 6 unpaid for 2 hours. With ample stake outputs it pays.
The skipped batch is reasoned.

## Cause

It keeps coins for stake outputs, and orders batches by what others seem to be paying.

## What to try

Put a batch in its last blocks first.
