# H11: After an Escape, a lone small withdrawal could wait for ever for others to share its fee

Component: operator
Status: fixed
Tests: `so_is_one_of_a_hundredth`, `the_least_withdrawal_pays_for_its_own_batch_once_the_reserve_is_used_up`

## How it showed

The first reviews found a withdrawal of 0.01 coin still escaping two weeks later, once earlier users had used up the escape lane's reserve.

## Cause

While no operator paid, the tariff charged for the 500 vbytes of an operator's Payout. An announcement and a payout from the vault take 1,137 or more.

## Fix

While no operator pays, the tariff charges 3,800 vbytes, which covers a lone batch with 8 inputs under a seal of 12. The audit's tariff does the same.

## Cost

After 12 blocks in which withdrawals waited and none was paid, a withdrawal costs 47,500 units for its batch at the normal rate, and not 6,250, until a Payout is buried. A reclaim on Quay returns it.
One that was quoted earlier, or at lower fees, may have to be reclaimed on Quay and made again.

## Review

An independent tester saw the quote on real processes rise from 6,973 to 48,223 units once nobody paid, and a withdrawal of the least amount paid from the vault beside a large one. The lone case with the reserve used up was run only as the project's test, which passes. The changed tests are as strict as they were, and the tester found no fault.
