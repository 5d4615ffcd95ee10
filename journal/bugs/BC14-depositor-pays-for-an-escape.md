# BC14: After an Escape, the next depositor pays many times its quote

Component: rules
Status: fixed
Tests: `only_a_large_deposit_pays_for_an_idle_escape_output_and_its_quote_says_so`

## How it showed

In an independent test, a deposit of 100,000 units was quoted a fee of 11,935, and was minted for 3,667.

## Cause

Idle escape outputs joined whichever Sweep came next, and its deposits paid for their bytes. The quote didn't count them.

## Fix

They join only a migration, or deposits of at least 0.1 coin, whose quotes count them. Smaller deposits of the same pool get a Sweep of their own. Otherwise a least deposit in each block could keep the outputs under the seal alone.
The test was written with the fix, and only the first case was seen to fail without it.

## Cost

A large depositor still pays for an Escape that it had no part in, though it is told first. The outputs wait for such a deposit, and a mixed pool makes two lots meanwhile.

## Weighed, and not built

Leaving them to migrations would charge an operator instead. But a migration needs a lot, and a refounded vault starts as escape outputs alone. No fee may come out of the vault.

## The first case again

The deposit was minted for 5,223 without the fix, and for 88,257 with it, exactly as quoted.
