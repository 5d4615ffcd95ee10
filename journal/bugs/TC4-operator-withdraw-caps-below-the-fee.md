# TC4: After an outage an operator can't withdraw

Component: operating and upgrading
Status: fixed
Tests: `an_operator_reclaims_its_unpaid_withdrawal_and_withdraws_at_an_outages_fee`

## How it showed

In an independent test, every `ferryd operator withdraw` was rejected as over its cap, 45 blocks after the operators had come back.

## Cause

It capped the fee at an idle bridge's, with no margin.

## Fix

It quotes from Quay's real traffic and adds a quarter, as the wallet does. So it needs no `--max-fee`. The test was written after the fix, and was not run without it. The case that first showed it passes on real processes.
