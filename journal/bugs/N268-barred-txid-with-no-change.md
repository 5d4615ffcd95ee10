# N268: A txid that a reorg has barred stops `deposit all`, `operator cash` and `operator drain`

Status: open
Tests: `a_deposit_of_all_is_finished_though_a_reorg_has_barred_its_txid` (expected to fail)

## How it showed

An independent tester found it in what [N261](N261-barred-deposit-never-sent.md) left. `deposit all` and `cash` failed at each rerun, in 2 runs of 2, and `drain` once in 2. No coin is lost. Another amount, or another going rate, gets past it. The test shows only the deposit.

## Cause

Each signs the same transaction again while the going rate is unchanged. A deposit of everything has no change from which to raise its fee.

## Fix

None has been tried. A dearer version would have to deposit less, and a record knows its payment by the amount.
