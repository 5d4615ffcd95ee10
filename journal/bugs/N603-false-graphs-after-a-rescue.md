# N603: Nine sequencers could leave operators with false graphs of migrated lots, and no alarm

Component: rules
Status: fixed
Tests: `and_a_migration_by_the_key_path_of_lots_that_were_rescued`

## How it shows

An independent review found it. A rescue leaves lots with one operator and nine substitutes for signers. They are then migrated again, by their key path.
Quay shows that operator the true graphs, and shows the rest a fork that stores junk for the same Sweep. No spend is hidden and no lot is stolen, so nothing tells them that they can't veto.
The test shows that the junk was stored. The rest is reasoned.

## Cause

Quay verified graphs only for a rescue, as if a key path always needed every operator.

## Fix

With the veto off, Quay verifies the graphs of every migration. Going by the old lots' signers would not do: a txid doesn't fix the path, so one side's key path can be the other's rescue.
