# HP1: A reorg can leave an operator's coin both set aside and locked, and so unusable for six blocks

Component: Operator
Status: fixed
Tests: `cheats_that_pay_in_parts_get_nobody_paid_twice_or_late`

## How it showed

Seed 2 of that test paid a withdrawal late, once [lists](../signer-availability.md) let its one honest operator back sooner. It failed under 13 of 16 runs of luck.

## Cause

The operator's only large coin had lost a race for a batch, so the operator asked Quay to set the coin aside for a payment of its own. That ends the coin's funding lock, but only if the race is over.
A reorg reopened the race just before the request landed. The coin was then set aside, so it could fund no Payout, and locked, so it could fund no payment. The lock lasted until the race's next winner was buried.

## Fix

The operator sets such a coin aside again as soon as its race is over, which ends the lock. The test was seen to fail first.
