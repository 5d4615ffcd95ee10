# N177: One flipped bit in an operator's checkpoint leaves it distrusting an honest Quay

Component: storage and syncing
Status: fixed
Tests: `a_replica_keeps_its_place_though_a_bit_flips_in_its_checkpoint`, `either_file_of_a_checkpoint_is_made_again_from_the_other`, `no_block_is_dropped_that_the_copy_on_the_disk_needs`, `the_copy_brings_back_no_state_that_its_owner_moved_away_or_that_is_damaged`

## How it showed

An independent tester flipped a bit in an operator's `checkpoint.v1.redb` and restarted it, on a bridge whose sequencers no longer had block 1. It raised `quay_untrusted`.
With the veto on, it vetoed another operator's honest Claim, which cost that one its stake. With the veto off and no other operator up, it stayed in quarantine until its owner consented. With another up, a vouch ended that in seconds.

## Cause

The checkpoint was the only copy of the state under the log. Without it `Replica::open` starts from the genesis, the node is sent a snapshot, and the operator counts every block before that as unchecked. The rest is as in [N68](N68-outage-vetoes-honest-claims.md), with no outage.

## Fix

An operator writes each checkpoint to `checkpoint-copy.v1.redb` too, and prunes its log only up to what both files hold. If the first is damaged, or is missing or too old for the log, a start puts the copy in its place.
Otherwise a start makes the copy match the first. So the runbook's way to sync again is the same, and a damaged copy is mended too.

Fetching the state at the damaged checkpoint's root won't do, since no other node keeps that state.

## Cost

An operator writes and keeps its state twice, and checks both files as it starts. While its disk is full it may hold both in memory. Other nodes keep one file, since they take a snapshot on its certificate.

## What is left

An operator that loses both files has lost the state that it checked, as has one that its owner syncs again. So has one whose first file is deleted between a snapshot and the next block, which looks the same. [N68](N68-outage-vetoes-honest-claims.md) then applies.

## Review

An independent tester ran 4 sequencers and 2 operators at 355f5e7e, with logs of 20 kB, and found nothing that the fix made worse.
After a kill or a power cut, one file was flipped in a row, removed, emptied, cut in half, overwritten at its start, or flipped in many pages. In all 24 starts the operator went on with no snapshot and no distrust, and took the copy only if the first file was hit.
It also took the copy after a spell on a full disk, and didn't after the runbook's way to sync again. Damage with the disk still full, damage to both files, and the veto were not run.

Both operators went into quarantine when they were restarted on a disk that was still full, some 200 blocks after it had filled. They did so before the fix too. The cause seems to be that so short a log had dropped blocks which the disk had no room to keep. It was not tried with the default log.
