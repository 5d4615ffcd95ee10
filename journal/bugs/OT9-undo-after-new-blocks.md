# OT9: `--undo` gave back folders that had gone on

Component: operating and upgrading
Status: fixed
Tests: `a_backup_poured_over_a_converted_folder_is_refused`

## How it showed

An independent test of the operators' tools killed the sequencers five seconds after a payment under the new rules. `--undo` accepted all four folders, and the old release couldn't run on them.

## Cause

It looked at the replica's log, which a sequencer flushes only every 80 blocks or so.

## Fix

That of [OT4](OT4-rebuild-after-the-upgrade.md): the first block is flushed before anyone hears of it.

Its test was seen to fail without the fix, and the first case passes on real processes.

Since [rules 5](../rules-5.md) there is no `--undo`.
