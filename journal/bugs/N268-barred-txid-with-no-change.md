# N268: A txid that a reorg has barred stops `deposit all`, `operator cash` and `operator drain`

Component: operating and upgrading
Status: fixed
Tests: `a_deposit_of_all_is_finished_though_a_reorg_has_barred_its_txid`, `drain_ends_though_a_reorg_bars_its_txid`, `what_cash_reports_as_cashed_outlasts_a_restart_of_keelchain`

## How it showed

An independent tester found it in what [N261](N261-barred-deposit-never-sent.md) left. `deposit all` and `cash` failed at each rerun, in 2 runs of 2, and `drain` once in 2. No coin is lost. Another amount, or another going rate, gets past it.

## Cause

Each signs the same transaction again while the going rate is unchanged. A deposit of everything has no change from which to raise its fee.

## Fix

The wallet counts nLockTime up from 0 until a version's txid is new, which costs nothing. The operator's commands keep no record of what they signed, and Quay derives a Cash from its fee rate.
So they ask Keelchain by a dry run, and add a unit a vbyte while it refuses that txid, up to seven times. Each Cash is approved before it is signed, as before.
