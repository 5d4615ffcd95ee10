# N816: A Take on the abandoned side of a fork is free if it pays an outside address

Component: founding and recovery
Status: fixed
Tests: `another_sides_take_is_charged_for_wherever_it_paid_the_lot`

## How it shows

An independent review found it. An operator fronts 90 coins on that side, and takes a lot of 90. The refounding credits it with the Payout, and doesn't charge for the lot.

## Cause

A Take was known by a connector derived from the lot's row, which both sides had dropped.

## Fix

The connector's Claim is read from Keelchain, and the stake output that it spends names the operator.

That made `another_sides_deposits_payouts_and_takes_count_once` fail. It had passed because two errors of 10 coins cancelled: the Take was free, and the kept side had taken the operator's bond for its Claim.
The test is unchanged, and a bond that only the kept side took is now owed again, last.
