# U35: Nobody has executed the blocks that are gone

Component: operator
Status: no fix possible
Tests: `operators_that_all_missed_blocks_of_an_honest_quay_are_repaid`, which is expected to fail; `an_empty_disk_starts_from_an_attested_block_with_nobody_else_running`

An operator on a lost or old disk, with nobody to vouch for it, is not repaid until its owner consents. A review found it admitted in the journal.

Most of this is gone. Quay keeps the newest [attestation](../trust-in-quay.md), and sequencers keep the blocks since, so an operator on a lost disk needs no other to be running. It stays only if no operator has attested for as long as sequencers keep blocks, which is 16 GiB.

## Why it stays

Take two runs in which every operator misses some blocks, and no node keeps those. In one, Quay is honest, and a user transfers its balance to account *A*. In the other, nine sequencers write the same transfer into the state with no request.
Both end with the same state under the same certificates, and a transfer leaves no trace on Keelchain. So an operator that claims a lot for fronting *A*'s withdrawal in the first run does so in the second, where the user is robbed. `veto_off_a_forged_balance_that_is_fronted_in_quarantine_takes_no_lot` shows that run.

So it must be shown the request's signature, or a proof that one existed. Keeping every block for good would break the bound on disks, and a proof of execution is the system that [K46](K46-nine-and-an-operator.md) lacks. Short of those, coins come first. The operator still pays withdrawals, keeps its credit, and claims once its owner consents.

A second reader tried two ways round it. An indexer's history has requests' signatures, but not every block's facts and order, and may be absent. A delay in which a robbed user objects needs users to be live. Neither is a whole fix.
