# N840: An operator that restarts during a deep reorg accuses Quay, and stops paying

Component: operator
Status: fixed
Tests: `one_that_restarts_during_a_deep_reorg_trusts_quay_once_all_is_buried_again` and the two after it, `and_so_do_operators_that_restart_during_it_or_are_down_throughout`, `a_feigned_reorg_doesnt_pass_a_late_sweep_off_as_on_time`

## How it shows

A reorg of 7 takes a minted Sweep, and the operators are restarted while `deep_reorg` is up. Quay goes on correctly. Each operator then raises `quay_untrusted`, for a spend "which Keelchain doesn't show", though it does, at another height.
Withdrawals time out until an owner creates `accept-snapshot`. No coin is lost. With no restart, the same reorg needs no owner.

## Cause

A restarted operator checks Quay's newest facts again. It allowed a new height only if it had itself lost the fact's block, and it knew that only in memory. One that was down through the reorg, or that checked old blocks on an empty disk, had the same fault. No false Claim could move at all.

## Fix

[An operator needs no memory of the lost branch](../resuming-after-a-reorg.md#what-an-operator-checks-afterwards).
