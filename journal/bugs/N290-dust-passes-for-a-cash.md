# N290: A stranger's dust keeps `operator drain` from raising its fee

Component: operating and upgrading
Status: fixed
Tests: `dust_at_the_receipt_script_keeps_no_stuck_drain_from_being_replaced`

## How it showed

An independent tester of [N195](N195-dropped-drain.md) paid 1,000 units to the receipt script of an operator that was gone. `drain` took that output along, and then waited out a whole spike in fees, in 2 runs of 2. No coin was lost.

## Cause

`drain` never replaces a Cash. It took any transaction that spends an output of the receipt script for one, even its own.

## Fix

Only a receipt that has credit on Quay marks a Cash. Quay keeps that credit until the spend is buried, and `drain` never spends such a receipt.

## Cost

None.

## Review

An independent tester reran the case once on real processes: `drain` took the dust along, and was buried while fees were still high.
In another run a true Cash was stuck in a spike, with dust at the receipt script and the operator's node paused. Four drains left that Cash alone, and its credit was paid in full. Nothing was found.
