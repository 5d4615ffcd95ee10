# N840: An operator that restarts during a deep reorg accuses Quay, and stops paying

Status: open
Tests: none; [the tenth check of the promises](../runs/promise-check-2027-01-j.md) showed it in both of two tries

## How it shows

A reorg of 7 takes a minted Sweep, and the operators are restarted while `deep_reorg` is up. Quay goes on correctly. Each operator then raises `quay_untrusted`, for a spend "which Keelchain doesn't show", though it does, at another height.
Withdrawals time out until an owner creates `accept-snapshot`. No coin is lost. With no restart, the same reorg needs no owner.

## Cause

By reading: a restarted operator checks Quay's recent facts again. `FactChecker::settle` allows a new height only if `View::depth_when_lost` knows the lost block, and that is kept only in memory.

## What to try

Save the lost blocks and their depths with the operator's standing. For a test, restart the operators after the reorg in `recovery::resuming`.
