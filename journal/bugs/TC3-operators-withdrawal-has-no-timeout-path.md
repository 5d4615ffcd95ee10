# TC3: An operator's own withdrawal has no timeout path

Component: operating and upgrading
Status: fixed
Tests: `an_operator_reclaims_its_unpaid_withdrawal_and_withdraws_at_an_outages_fee`

## How it showed

In an independent test a leaver withdrew its bond while the other operator was down. Nobody paid it, and no command could reclaim it.

## Cause

Only the account's key may reclaim, and only the wallet had the command. It can't open a node's key.

## Fix

`ferryd operator` has `reclaim`, with `--from-vault`, and `cancel`. They download Quay's state to find the open withdrawals, which is slow on a large bridge, since an operator may not depend on the wallet's code. The test was written after the fix, and was not run without it. The case that first showed it passes on real processes.
