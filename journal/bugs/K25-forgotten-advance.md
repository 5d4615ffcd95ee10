# K25: A deposit that a reorg keeps out for days pays its depositor twice, at its lender's cost

Component: rules
Status: fixed
Tests: `a_deposit_that_is_mined_again_after_its_history_has_ended_repays_its_lender`

## How it showed

The first reviews listed it, from the project's own documents and journal.
A deposit was advanced, removed by a reorg, and mined again after `history_blocks`. Its depositor kept the advance and was minted too.

## Cause

Once a neighbour's Sweep had ended its plans, `forget_if_abandoned` dropped the row, and with it the lender's claim to the mint.

## Fix

A row that has an advance stays until a spend of the deposit is buried.

## Cost

The row of an advanced deposit that was double-spent stays for good, and its lender's books show it as missing and not as written off.
That was already so whenever its plan survived. Each such row costs a reorg, and stops its lender.

## Changed tests

The test above asserted the double payment, under another name, and now asserts the repayment. `a_loss_stops_it_even_after_quay_has_forgotten_the_deposit`
required the row to be gone in both of its cases. It now requires that after a Refund, and the opposite after a reorg. Its check of the lender is the same.

## Review

An independent review could not break it. It brought the deposit back after its history had ended and the roster had changed, left it unswept past another history, and refunded it.
The advance is written off then and not before, and the row goes: `an_advanced_deposit_that_comes_back_late_and_is_refunded_is_written_off_and_leaves_no_row`.
By reading, the removal that no longer goes through `change_deposit` is of rows with no advance, so the lenders' totals can't drift.

Both changed tests are as strict as before: the first still compares both balances exactly, and the second still requires the lender to stop.
