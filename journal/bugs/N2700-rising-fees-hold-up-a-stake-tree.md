# N2700: With the veto on, fees that keep rising leave an honest operator out of new lots

Component: rules
Status: fixed
Tests: `seed_1001089_rising_fees_leave_no_operator_out_of_a_lot`, `seed_7101001_and_leave_no_deposit_unswept`, `fees_that_keep_rising_hold_up_no_payment_to_itself`

## How it shows

A run of 3,000 new seeds of hard times found it four times: `--hard-times` 1000948, 1001089 and 1001717, and 1004798 with `--faulty-nodes --lending`. It has not been tried on real processes.
Each has the veto on and no cheat. Fees jump to 25 times normal or more, and then rise by about 6% a block. The payment for an operator's stake tree stays unmined, Quay stops waiting for it after 18 blocks, and a lot is made that it can neither claim nor redeem.

All four pass with the changes of fees left out. With the veto off none reports this, but 1000948 then leaves a deposit unswept, which was not traced. Seed 7101001 does the same: fees rise from 34 to 255 times normal, and a deposit waits 39 blocks for its plan, probably since Quay's tree is held up likewise. Seeds 7100110, 7100875 and 7101489 of `--hard-times --reporting` leave an operator out.

## Cause

Above 20 times normal, a payment with no deadline bids a tenth over the lowest rate of the last six blocks, so that it pays no passing spike. A rate that rises by more than a tenth in that time is always ahead of the bid.
`Climb` counts only blocks in which the payment met the going rate, so it never starts. The trace of 1001089 agrees: the operator raises its fees every second block, and has no tree by block 33.

## Fix

A payment to itself now bids the going rate if that is at most twice the rate that has lasted, and the fee is then at most 0.09 coin. So a spike still costs nothing, and whoever holds fees up for six blocks can only double what it paid before.
Going by Quay's clock for the shortage would have cured an operator's own trees, and not Quay's or its reserves. All three tests failed before, and the seeds above now pass, but for 1004798, which was not played again.
