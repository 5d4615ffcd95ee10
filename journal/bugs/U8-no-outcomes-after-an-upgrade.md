# U8: After an upgrade a sequencer serves no earlier outcome

Component: storage and syncing
Status: fixed
Tests: `outcomes_from_before_a_snapshot_are_proven_until_they_are_pruned`

## How it showed

In [an independent check](../runs/promise-check-2027-01-k.md), a sequencer served none of 691 outcomes from before the upgrade, though the conversion carries them over.

## Cause

That run wasn't traced or repeated. By reading, two things emptied a carried log: it ended short of the final state, as a killed sequencer's does, or the node took a snapshot, as one that is converted late does.

## Fix

Both are [QC3](QC3-restart-forgets-outcomes.md)'s, whose test has a log that ends short of its state as well as a snapshot.
The same check found that indexers prove no transfer from under rules 2. That release's index kept no proofs, and this doesn't change it.
