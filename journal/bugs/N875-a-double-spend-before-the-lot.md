# N875: In a refounding, one credit pays both for a lot and for a double spend

Component: founding and recovery
Status: fixed
Tests: `the_credit_that_bought_a_lot_doesnt_also_pay_for_its_takers_double_spend`, `an_honest_takers_withdrawal_is_repaid_to_whoever_fronted_it`

## How it showed

By reading, while fixing [N818](N818-a-claim-on-the-other-side.md). On the abandoned side of a fork, an operator earns 90 coins and takes a lot of 90. It also withdraws 50 there, which it spends on the kept side too, and an accomplice fronts that.
The accomplice was repaid in full, and bonds and balances lost 50.

## Cause

Withdrawals were charged before lots. The first took the credit that had bought the lot, and the second found too little.

## Fix

Another side's withdrawal gets only what its account holds beyond the lots that it took. Charging the lots first would not do, since their credit comes from the same Payouts.
An honest operator may withdraw before it earns its lot, so what is unpaid is tried once more, after every Payout.
