# N270: One flipped bit in an operator's block log leaves it distrusting an honest Quay

Component: storage and syncing
Status: fixed
Tests: `damage_to_any_block_of_the_log_costs_an_operator_none_since_its_foothold`, `but_the_blocks_that_a_snapshot_skipped_stay_missing`, `blocks_that_the_disk_refused_at_a_checkpoint_are_kept_later`, `a_foothold_is_due_at_the_first_block_of_a_log_that_was_emptied`

## How it showed

An independent tester stopped an operator whose newest checkpoint was later than its foothold, flipped a bit in an old row of `blocks.v1.redb`, and started it. Every sequencer had every block, yet it raised `quay_untrusted`.
With the veto off it stayed in quarantine until another operator vouched. With it on, it stopped until its owner consented, as in [N68](N68-outage-vetoes-honest-claims.md).
On real processes, damage that a running operator met, and then a restart before the next Keelchain block, ended in quarantine too. With the fix both cases were run again, and neither raised an alarm.

## Cause

Any damage empties the whole log, and the replica goes on from its checkpoint. It never fetches a block under that. So the blocks from the foothold to the checkpoint were gone, and the operator took them for skipped.
It is the sibling of [N177](N177-damaged-checkpoint-distrusts-quay.md): the log was their only copy.

## Fix

Before each checkpoint, an operator's replica copies the blocks from its foothold on to `old-blocks.v1`, where they would have gone on leaving the log. So does `mend`, before it empties the log. Later blocks are fetched and executed again, as before.

A running operator may meet a damaged block before it has copied it. It has heard that block already, so it notes a new foothold as soon as the emptied log has a block, by the same rules as any other.

Fetching the lost blocks and checking their links won't do. A gap in its blocks is all that tells a later run that it took a snapshot ([H10](H10-restart-launders.md)), and a forged state has links as good as a true one's. The copies are only of blocks that it executed, so such a gap stays.

## Cost

At each checkpoint, the blocks since the foothold are written once more, while new blocks wait: at most about 16 MiB for every 32, or all of them while its checks lag. That pause was not measured.
Those copies count towards `old_blocks_bytes`, so its 16 GiB reach up to one log, 256 MiB, less far back.

## What is left

Each of these takes a second fault, and ends as before:

- The copy is damaged too, or was not made since the disk had less than 1 GiB free.
- A running operator meets a damaged block that it has not copied, and has yet to hear it, or stops before it has saved the next foothold.

## Review

An independent tester reran the flipped bit on two real operators, with small checkpoints and the veto off, and neither raised `quay_untrusted`. By reading, a snapshot's gap is still reported before any new foothold can be noted, so a restart launders nothing. No forged snapshot was run.
