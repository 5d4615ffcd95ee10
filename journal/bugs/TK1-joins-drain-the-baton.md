# TK1: Joins at high fees drain the escape lane's baton, and a large withdrawal then waits for good

Status: open
Tests: none for what is left. For the rest, `joins_at_high_fees_leave_the_baton_enough_to_go_on_once_fees_fall`

## How it showed

An independent test attacked [BC1's fix](BC1-escape-of-small-lots.md). Two joins each missed two blocks at 30 times normal fees. The third was never cut, though fees were normal for 100 blocks.

## Cause

Joins could spend down to a fixed floor. We had counted on the withdrawal's fee to refill the baton, but that comes only after the last join.

## Fix

A join may cost a quarter of what the baton holds. So it leaves three times its own price, which at lower fees pays for many more. The test was seen to fail first, at 26 times normal fees. At 33 it had passed with the bug.

## Cost

At fees that stay high, joins still stop until they fall: from about 70 times normal with a full baton and 4 sequencers (derived).

## What is left open

The first case still fails, and that was not traced. It bribes against each join's first two bids for good. Our guess is that the second is now at the cap, so that no dearer one replaces it.
