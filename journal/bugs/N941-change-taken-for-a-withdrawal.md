# N941: An operator's books can take a Payout's small change for a withdrawal to its own wallet

Component: operator
Status: fixed
Tests: `change_that_is_less_than_a_batchs_fees_is_no_withdrawal`, `a_last_withdrawal_to_the_payers_own_wallet_is_no_change`

## How it shows

[An independent review](../runs/promise-check-2027-01-m.md) found it on `653c0391`, with seed 2351. Operators came back after 87 blocks, and paid withdrawals whose fees included the price of an Escape.
Two Payouts had change of 144,765 and 65,600 units. Each operator's books overstated both "Paid to users" and "Paid in on Keelchain" by exactly that. By reading, they understate the fees earned, and so the profit, by as much. No coin moved wrongly, and credit on Quay was exact.

## Cause

`post_payout` reads only the transaction, which doesn't say whether its last output is change. `could_be_users` guesses from the stated credit, and takes change for a withdrawal whenever it is less than the batch's fees for bytes. Those are largest after an outage.

## Fix

The books take the batch's size from Quay, which keeps it for just those Payouts whose last withdrawal pays the payer. The first test was seen to fail without that. Seed 2351 was not rerun.
Payouts that were buried under rules 3 left no such record in either ledger's state, and are still guessed at. [Exact books](../exact-books.md) has the options and the cost.
