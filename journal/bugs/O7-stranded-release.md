# O7: An operator loses a stake if its Claim is stranded by a migration and the mempool then loses its Release

Status: open
Tests: `a_stranded_claim_gives_its_stake_back_though_the_mempool_loses_its_release` (expected to fail)

## How it showed

In an independent review, a reorg buried a withheld migration together with an honest Claim, but not its Release. The Release was never sent again, and the Claim was challenged.

## Cause

Quay seals a Release, and the operator sends one, only while the lot has a row.

## Fix

None has been tried. The row of `stakes` keeps the reservation, so `approved` and the operator's `claims.rs` could both read it there, and the receipts must not be merged meanwhile.
