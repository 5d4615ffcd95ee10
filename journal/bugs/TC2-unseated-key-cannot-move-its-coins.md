# TC2: A newcomer that is never admitted can't get its coins back

Component: operating and upgrading
Status: fixed
Tests: `a_key_that_never_had_a_seat_sends_and_drains_its_coins`

## How it showed

An independent test funded a newcomer's wallet, as the manual says, and gave it no consents. `send` and `drain` both answered that the key has no seat.

## Cause

Both began by looking up the seat, to keep clear of its Payouts and receipts.

## Fix

A key with no seat has none of those, so both go on without. They still need Quay, to prove that there is no seat. What the newcomer has put in its account on Quay comes out with `withdraw`, which never needed one. The test was written after the fix, and was not run without it. The case that first showed it passes on real processes.
