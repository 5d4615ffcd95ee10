# N2501: A watcher never raised `unknown_rules` while Quay was halted for new rules

Component: operating and upgrading
Status: fixed
Tests: `a_watcher_says_so_when_all_of_quay_has_halted_for_new_rules`

An independent test voted for rules 5. Every role raised `unknown_rules` but the watcher, whose owner is told to wait for that alarm.

**Cause.** It reads the version from Quay, and no node of a halted Quay can be read. Our test upgraded nodes one at a time, so Quay never halted.

**Fix.** If Quay can't be read, and Keelchain has reached the block at which new rules were last due, the watcher takes them as in force. The test was seen to fail first, on real processes.

**Cost.** If Quay is merely out of reach at that block, the alarm comes early, and clears at the next read. A watcher that starts during the halt has read nothing, and doesn't raise it.
