# N1200: A reclaim during a deep reorg can return a withdrawal that is then paid

Component: rules
Status: fixed
Tests: `a_withdrawal_that_a_void_let_out_is_not_returned_until_quay_learns_of_keelchain_again`

## How it showed

A reading of the code found that `cancel` had a guard which `reclaim` lacked. The test then showed Quay returning the escrow while it knew of a deep reorg. It was not played on real processes.

## Cause

A withdrawal that waits in the queue, or for the vault, may have got there by a Void. If the reorg took that Void, an approved Payout can be mined in its place.

## Fix

Such a reclaim is rejected until Quay follows Keelchain again. Quay's own return of withdrawals whose Escape has failed waits too.

## Cost

A withdrawal that was never in a batch waits as well, since its row doesn't say so.
