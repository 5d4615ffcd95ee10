# QC6: Damage ends every start, with the wrong advice

Component: sequencer and consensus
Status: fixed
Tests: `damage_to_the_marks_of_an_archive_with_no_entries_is_named_before_the_engine_starts`

## How it showed

An independent test flipped one bit in the header of a small file of the engine's. Each start then ended by saying to leave that folder as it is, though moving it away was the cure.

## Cause

The check before the start skipped archives that had no entries yet. The engine's own panic drops its cause.

## Fix

The check opens every file of marks or metadata, so the error names the file, the damage and the remedy. The test failed before the fix, and the first case passes after it.
It costs opening some tens of small files. As with any damage to the engine's files, the owner still moves the folder.
