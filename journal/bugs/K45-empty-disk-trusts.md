# K45: With the veto off, 9 sequencers can take operators' own coins by a forged state

Component: operator
Status: open
Tests: `a_forged_snapshot_costs_no_operator_its_own_coins` (expected to fail), `an_empty_disk_trusts_no_snapshot_that_nobody_has_attested_to`, `one_that_starts_with_an_empty_disk_neither_attests_to_a_snapshot_nor_trusts_it`, `one_with_an_empty_disk_trusts_no_snapshot_for_a_fact_from_before_it`

## How it showed

The first reviews listed it, from the project's own documents and journal.
It is what [H10](H10-restart-launders.md)'s fix leaves. An operator that has no standing, as after a lost disk or damage to both of its files, on joining, with a rotated key's new folder or after its owner's consent, believes the first state that it is shown, until its first landmark.

## Cause

It has nothing to compare a snapshot with, and the sequencers don't keep the blocks since the genesis.

## Fix

[A ration of one lot a day](../unchecked-states.md) now bounds it. What is left was chosen, since an operator that can't check a state must still keep promise 3.

Before that there was none. It vouches for nobody that remembers an earlier landmark, so the deception doesn't spread.
It could start in quarantine, until any operator in good standing vouches or its owner consents. A lone honest operator would then need more than its key and its configuration to be repaid.

## Changed tests

`one_that_starts_from_the_snapshot_fronts_it_but_cant_vouch_for_it` has its new name, keeps its assertions, and ends with the one that fails.

## Review

An independent review showed that the deception did spread. Captors kept a true fact in doubt, so that the newcomer's first landmark waited, and sent their snapshot meanwhile. The landmark was then saved, and the newcomer vouched for the forged state from a block that others had executed.
A snapshot now drops the landmarks that wait, and the second test shows it.

Captors choose when Quay brings a Keelchain block, so they can put the first landmark off. The changed test is as strict: its earlier assertions fail with other words than the expected ones.

A second review read that mend and the standing's second file, and found no leak. Reasoned, and not tried: the first file wins if both have a record, so if only its writes fail, a restart goes back to an older standing.

An independent review, which ran nothing, found that this has a fix. An empty disk has nothing to compare a snapshot with, but it needn't trust one: it can start in quarantine, as above.
It can also leave quarantine alone while the blocks exist, by executing them from the genesis in its configuration. Sequencers now keep up to 16 GiB of them, from block 2 on, and `holders.rs` skips the search for an empty disk by choice.
What stands is that with the blocks gone, no vouch and no proof of execution, it must either trust the snapshot or wait for its owner.

## Where it stands

The vault's part is fixed. An empty disk [starts from an attested block](../trust-in-quay.md), or else in quarantine, and the ration is gone. Forged state now takes no lot through any operator, unless its owner consents.

What is left is the operators' own coins. An operator fronts on the certificate, since the 2 hours must not wait for an attester that may be a cheat.
