# ST5: Idle connections could end a sequencer that had a low limit on open files

Component: node runtime
Status: fixed
Tests: `idle_connections_leave_a_node_with_a_low_limit_files_of_its_own`

An independent stress test found it. Under the kernel's default hard limit of 4,096 files, as many idle connections left a sequencer unable to open its file of votes, and it exited.

A member took 4,096 connections whatever its limit. Every server now leaves 1,024 files for the node itself, or half of a limit under 2,048, and logs a warning if that cuts its connections.
The cost is those connections: 3,072 under that default.

In the case that showed it, both sequencers now go on.

The tests were written after the fix, and were not run without it.
