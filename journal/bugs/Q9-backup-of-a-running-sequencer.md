# Q9: A backup that was copied from a running sequencer may not start

Status: fixed
Tests: `a_sequencer_starts_from_a_backup_whose_files_were_copied_at_different_moments`

## How it showed

The first reviews copied a running sequencer file by file. Two of 34 such copies ended with an error from the engine's archive.

## Cause

An archive's files were copied at different moments, so one spoke of entries that another lacked.

## Fix

A sequencer first tries to open the engine's blocks and certificates. If that fails while the disk takes writes, it moves them to `damaged-blocks/` and fetches them again.
Its votes stay, so it forgets nothing that it signed.

## Cost

Those files are opened twice at each start. A confirmed block that only they held, and not yet the replica, must come from a peer.
