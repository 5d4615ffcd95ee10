# OT15: `doctor` passed a folder that the node refuses

Component: operating and upgrading
Status: fixed
Tests: `a_node_on_an_unconverted_folder_says_what_to_run`

## How it showed

An independent test of the operators' tools got "0 failed" for an operator that had missed the upgrade.

## Cause

It checked only that the folder had room, and could be written.

## Fix

It asks which release wrote the folder. Our first form opened the log for that, which writes to it, and `doctor` promises to change nothing. It reads a copy in memory, which costs the log's size while it runs.

Its test was seen to fail without the fix, and the first case passes on real processes.
