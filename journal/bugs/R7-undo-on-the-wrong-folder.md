# R7: `--undo` reported success for a folder that held nothing

Component: operating and upgrading
Status: fixed
Tests: `a_folder_that_the_node_never_used_is_not_called_ready`

## How it showed

A review suspected it, and an independent test showed it: without systemd's `data_dir`, the command exited with 0 and left the real folder converted.

## Cause

N421's check was in the command, on the path for converting alone.

## Fix

One function says which release wrote a folder, and fails for one with no copy of Quay. Converting, undoing, reading the last state and `doctor` all begin with it. The message names the folder. It cost nothing.

Its test was seen to fail without the fix, and the first case passes on real processes.
