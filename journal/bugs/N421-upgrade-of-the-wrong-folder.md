# N421: `ferryd upgrade` calls a folder that doesn't exist ready

Component: operating and upgrading
Status: fixed
Tests: `a_folder_that_the_node_never_used_is_not_called_ready`

## How it showed

The systemd units move `data_dir` with a variable, and the guide to upgrading didn't mention it. An independent review ran the guide's command with such a configuration. It said "needs no converting. Start the node." and exited with 0.
Its owner would have fetched no final state, and found during the halt that the node refuses to start and names that same command.

## Cause

It took the absence of old files for the presence of new ones.

## Fix

It fails unless the folder has one or the other. The guide gives the commands for systemd and Compose. Neither was run under the service itself.
