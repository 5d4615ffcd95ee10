# Q9: A backup that was copied from a running sequencer may not start

Status: open
Tests: `a_sequencer_starts_from_a_backup_whose_files_were_copied_at_different_moments`

## How it shows

The first reviews copied a running sequencer file by file. Two of 34 such copies ended with an error from the engine's archive. The message names the remedy, which is to move `engine.v1/` away.
Other damage to the engine's files of blocks ends the same way ([K32](K32-damage-ends-a-node.md)).

## Cause

An archive's files were copied at different moments, so one speaks of entries that another lacks.

## What was tried

A sequencer first tried to open the engine's blocks, and set them aside if that failed. That could lose confirmed payments ([N124](N124-sound-blocks-set-aside.md)), and was undone.

## What to try

Set blocks aside only on proof of damage. commonware's marshal drops the cause when one of its caches doesn't open, so each archive would have to be opened directly, where `Corruption` and an I/O error are distinct.
Never delete what was set aside.

## Review

An independent tester restored 20 torn backups of an idle network, one at a time, and all started, three by setting their blocks aside. The tester found that the fix also set sound blocks aside when a start failed for another reason, such as a low limit on open files, and deleted them at a second failure. After a crash of all sequencers that halted Quay in 3 runs of 3, and lost confirmed payments in the 2 in which the operators had crashed too.
