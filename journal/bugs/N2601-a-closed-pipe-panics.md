# N2601: A command panicked when its output was closed or full

Component: tests
Status: fixed
Tests: `a_closed_pipe_or_a_full_disk_is_an_error_and_no_panic`

`ferryd operator books | head` panicked while [the units](U44-units-and-containers-never-ran.md) were tried. So did any command whose output was a full disk.

**Cause.** `println!` panics when it can't write.

**Fix.** Both programs' one `main` turns that panic into an error and status 1. Restoring SIGPIPE was the first idea, but it misses the full disk, and lets a peer that hangs up end a node. The test's second case was seen to panic by hand, on the build before the fix.

**Cost.** None. The command ends as if killed, which each of them already survives.
