# N261: A waiting deposit whose txid a reorg has barred fails at every rerun

Component: wallet
Status: fixed
Tests: `a_deposit_whose_txid_a_reorg_has_barred_is_finished_at_the_speed_now_asked_for`

## How it showed

An independent tester had a reorg drop a deposit for good while `ferry wallet deposit` waited. The command said to run it again, and each rerun said the same. A rerun also ignored `--fast` and `--slow`.

## Cause

A command raised its fee only if the going rate had risen, so it sent the same txid. Only a new deposit set the address's speed.

## Fix

If Keelchain refuses the newest version and holds none, the command tries one dearer version. A rerun sets the speed that it is asked for.

## Cost

A unit for each vbyte at each refusal, up to the wallet's cap on rates.

## Review

An independent tester reran the case on real processes, and the deposit was minted in 3 runs of 3. `deposit all` still failed at every rerun, in 2 of 2, since it has no change to raise its fee from. A rerun with `--fast` took effect, and one with `--slow` failed with a clear error in an account that couldn't pay Quay's fee.
