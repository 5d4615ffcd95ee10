# N53: A few small bribes hold up a Redeem, and its credit, for good

Component: operator
Status: fixed
Tests: `small_bribes_against_its_redeem_freeze_no_credit`, `nor_does_a_bribe_against_each_that_quay_will_approve`, `its_redeem_does_not_climb_while_quay_is_halted`

## How it showed

An independent review paid the miner each Redeem's own fee to leave it out. The operator stopped raising that fee, and sent the same transaction for ever.

## Cause

A Redeem's fee stopped at about four times the going rate. It lacked the climb that [O5](O5-small-bribes.md) gave to other transactions with no deadline.

## Fix

It climbs as they do. Blocks don't count while Quay is over one block behind, since the Redeem may then lack its seal.
Each step takes one of a Redeem's 16 approvals. When they are used up, the operator merges the receipts, and starts again with the merged one.

## Cost

A briber can make an operator pay up to 0.09 coin for a Redeem. So can a seal that is missing for some blocks while Quay runs.
Whoever keeps paying new bribes of about 0.05 coin still holds it up, for as long as they pay.

## Review

An independent review read the fix, and found no fault beyond the cost above.
The second commit gave `small_bribes_against_its_redeem_freeze_no_credit`, which the first had added, 80 blocks in place of 30, and also has it check the credit. The review put the 30 back, and the test passes.

A second review read that test as it now stands. It has its first limit and bribes, and also checks the credit, so it is as strict. Its clock now moves ten minutes with each block, which the first form's loop didn't do.
The 80 blocks remain only in the later test, which had them from the start.
