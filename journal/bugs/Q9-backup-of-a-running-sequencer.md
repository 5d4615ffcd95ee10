# Q9: A backup that was copied from a running sequencer may not start

Component: sequencer and consensus
Status: fixed
Tests: `a_sequencer_starts_from_a_backup_that_lacks_a_folder`, `a_backup_whose_blocks_are_older_than_its_votes_ends_a_halt`, `a_sequencer_starts_from_a_backup_whose_files_were_copied_at_different_moments`, `a_start_that_fails_for_a_passing_reason_leaves_the_blocks_in_place`

## How it showed

The first reviews copied a running sequencer file by file. Two of 34 such copies ended with an error from the engine's archive.

## Cause

An archive has marks of how much its other files hold. Those were copied later, so they spoke of entries that the others lacked.

## Fix

Before the engine starts, each archive is opened directly, marshal's caches too (`consensus/src/torn.rs`). Only commonware's `Corruption`, or a read past the end of a file, counts as proof, and any other failure changes nothing.
A torn archive is copied to a new `torn-blocks-N/`, which nothing deletes, and then loses its marks alone. commonware recovers it as after a crash, so the entries before a missing one stay in use. Peers supply the rest, or a snapshot. Sound archives and the votes are not touched.

A sequencer first tried to open the engine's blocks, and set them all aside if that failed. That could lose confirmed payments ([N124](N124-sound-blocks-set-aside.md)), and was undone.

## Cost

Each start reads the archives' keys twice. The owner must delete a copy. It leans on the names that commonware gives its caches, which the first test checks.
Damage that is no shortfall, such as a bad header or a bad block behind the marks, still ends the sequencer, which names the remedy ([K32](K32-damage-ends-a-node.md)).

## What that left

A backup that lacks a whole folder of an archive doesn't start. And if a backup's blocks are older than the engine's other files, which are at Quay's tip, the sequencer raises a false `history_lost` until Quay makes a block without it.
No test shows the second. Counting `lacks_history` as stuck in `CatchUp::run` might cure it. Moving `engine.v1/` away gets past the first.

## Review

The first review was of the fix that was undone.

An independent tester restored 20 torn backups of an idle network, one at a time, and all started, three by setting their blocks aside. The tester found that the fix also set sound blocks aside when a start failed for another reason, such as a low limit on open files, and deleted them at a second failure. After a crash of all sequencers that halted Quay in 3 runs of 3, and lost confirmed payments in the 2 in which the operators had crashed too.

An independent tester tried the present fix on real processes. All 30 backups that mixed folders from three moments started, and so did 30 of 32 with a damaged file; the other two had a bad header. After a power cut of every sequencer and operator, starts with too few open files copied nothing and lost nothing. Two cases remain: an archive that lacks a whole folder still ends the sequencer, and one whose blocks are older than the engine's other files, which are at Quay's tip, raises a false `history_lost` until Quay makes a block without it, as it did before this fix.

## The last two cases

An archive that lacks a folder was passed over by the check. It is now opened like any other, found short, and recovered.
The guess about the second case was wrong. Counting the missing block as being stuck did fetch a snapshot, but the alarm stayed for the 2 minutes of the test, since marshal refuses a floor below the height that it has noted as delivered.
That note is one more mark. If it is beyond what the archives hold, it is now dropped before the engine starts, and marshal fetches the blocks. This leans on the name and key of that note, which the test checks.
