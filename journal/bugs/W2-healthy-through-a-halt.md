# W2: The service is healthy through a halt, and with overdue payouts

Component: Wallet service
Status: fixed
Tests: `a_halt_of_quay_is_a_problem_and_each_address_comes_with_a_warning`, `an_overdue_payout_and_a_deposit_that_has_timed_out_are_problems_until_they_are_taken_back`

## How it showed

In an independent test `/health` was 200 after 100 blocks of a halt, and with a payout that could be reclaimed and a deposit that had timed out.

## Cause

Only a duty's failure counted as a problem. Nodes go on answering for a halted Quay, so no duty failed.

## Fix

The service looks for each of the three, names it in `problems`, and logs it. An address comes with the warnings that the command line shows.
