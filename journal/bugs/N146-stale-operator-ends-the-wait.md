# N146: Sequencers that are all restored can drop confirmed blocks, if a stale operator answers before one that has moved

Component: sequencer and consensus
Status: fixed
Tests: `sequencers_on_backups_drop_no_block_however_late_its_holder_comes`, `no_consent_drops_a_block_that_a_relay_has_shown`, `a_bare_quorum_resumes_unaided_after_a_power_cut_with_every_operator_away`, `no_way_to_restore_files_passes_for_the_original`

## How it showed

A developer found it by reading, while fixing [N104](N104-operators-that-moved.md). Every sequencer starts from an old disk, and the only operator that they can still reach is as old.
Its answer ends their wait, before an operator that has moved, and holds newer blocks, has called them.

An independent tester then showed it on real processes, before the fix, in 2 runs of 2. Four sequencers and one operator were restored from backups, and the operator that had moved was paused for their first 3 seconds.
They made new blocks with no alarm, and a confirmed payment was gone. With the stale operator down they held back.

## Cause

A sequencer waits only for the operators whose addresses it knows.

## Fix

A starting sequencer waits out the 5 seconds, but in two cases. Every operator that it knows has answered, and the newest block is under 10 minutes old. Or one has answered, and Quay has made a block during the wait.

The second case was at first that another sequencer is ready. An independent tester got round that, 2 runs of 2, with an honest one that had been cut off and was still ready at an old height.
The next form went by the block's date alone, and another tester got round that with slow clocks. The block must now also be higher than any of the first round.

The tests hold the rule alone, since the case on real processes is a race against those 5 seconds. That was run by hand, with the moved operator paused for the first 3.5 s.
Without the fix the sequencers began a second chain, and with it they raised `history_lost`.

## Cost

When all sequencers start together, Quay goes on up to 5 s later if an operator is down or has moved, or if it has stood still for 10 minutes. One that restarts beside running peers while an operator is down waits for Quay's next block, or the 5 s.

## What is left

[PF4](PF4-old-backups.md)'s limit: a block is dropped if no member that holds it is heard in time. That time is still cut short if a restored machine's clock is behind the date of its newest block and a higher stale block is heard late.
A second case is now fixed, as [N267](N267-recent-backups.md).

## Review

An independent tester ran the first case again on real processes at 1c67f301, with 4 sequencers and 2 operators. The sequencers held back.
With an operator down, all four were ready 5.8 s after their ports opened, against 0.9 s before the fix. One that restarted alone took under 3 s.

**At that commit the tester found a way round, in 3 runs of 3.** Three sequencers and the stale operator were restored. The fourth had been cut off since before the payment, and ran on, so it was still ready.
That ended the others' wait, and the confirmed payment was dropped with no alarm. When the fourth was restarted too, all raised `history_lost`, in 2 runs of 2.

Another independent tester ran the second form at 355f5e7e. With the fourth sequencer cut off and still ready, the other three now raised `history_lost`, in the one run.
**That form was worse than the first with slow clocks, in 2 runs of 2.** All four were restored with their clocks 5 s behind their backups, and dropped the confirmed payment with no alarm. They held back with right clocks, and so did the first form with slow ones, in one run each.

The third form was only read. It closes that case, since stale nodes show no higher block. A slow clock and a higher stale block that is heard after the first round still end the wait, where the first form waited.

At `27e7e9fd` the testers' two cases, of the cut-off sequencer and of the slow clocks, were each run once more by the fix's author. In both the sequencers held back, and raised `history_lost`.

## The rule that replaced this one

Every form above still dropped a block whose holder was silent for 5 s. The wait, its clocks and its tests are gone, for [a rule with no timer](../original-folders.md): a sequencer recognises a restored folder, and then waits for peers that have kept theirs, or for its owner. Images of whole disks are what is left.
