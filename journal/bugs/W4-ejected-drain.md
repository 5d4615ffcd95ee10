# W4: An ejected operator can never take out its stake outputs

Component: operating and upgrading
Status: fixed
Tests: `an_ejected_operator_gets_all_its_coins_out_by_cash_and_drain`

## How it showed

An independent review followed the runbook on a devnet. `drain` was refused straight after `cash`, and later left every stake output behind.

## Cause

`drain` took stake outputs only from a key that was gone, which an ejected one never is. It also spent the coin that the waiting Cash spent.

## Fix

It takes the stake outputs of any key that no longer serves. It leaves a coin to the waiting transaction that spends it, unless that pays under the going rate and is no Cash,
and says when to run it again. `cash` pays from the fee reserve if it can, so that the first `drain` moves all of the float. The runbook has the second `drain`.

## Cost

None.

## Review

An independent review read the commands, and found no way for `drain` to spend a receipt that has credit, or to replace a Cash. It ran no devnet.
`claim_falsely` now returns the Take unfinished, and both of its earlier callers finish it, so they check what they did.
