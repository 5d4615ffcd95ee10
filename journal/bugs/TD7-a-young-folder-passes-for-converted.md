# TD7: A young sequencer's folder passed for a converted one

Component: operating and upgrading
Status: fixed
Tests: `a_log_that_the_old_release_has_only_begun_stops_no_conversion`

No release had this. An independent test of [the passage to rules 4](../rules-4.md) ran `ferry devnet upgrade` on a devnet that b1c5baa3 had run for under a minute, and it failed.

A log names its rules only at its first flush, which a sequencer makes after 64 KiB. We had taken no name for today's rules. On a bridge that an earlier release founded, such a folder now counts as that release's. So `doctor` asks for a needless conversion of a node that was stopped before it had synced anything.
