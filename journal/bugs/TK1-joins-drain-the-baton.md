# TK1: Joins at high fees drain the escape lane's baton, and a large withdrawal then waits for good

Status: fixed
Tests: `joins_at_high_fees_leave_the_baton_enough_to_go_on_once_fees_fall`

## How it showed

An independent test attacked [BC1's fix](BC1-escape-of-small-lots.md). Two joins each missed two blocks at 30 times normal fees. The third was never cut, though fees were normal for 100 blocks.

## Cause

Joins could spend down to a fixed floor. We had counted on the withdrawal's fee to refill the baton, but that comes only after the last join.

## Fix

A join may cost a quarter of what the baton holds. So it leaves three times its own price, which at lower fees pays for many more. The test was seen to fail first, at 26 times normal fees. At 33 it had passed with the bug.

## Cost

At fees that stay high, joins still stop until they fall: from about 70 times normal with a full baton and 4 sequencers (derived).
