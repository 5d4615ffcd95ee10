# TR4: A refused `ferryd upgrade` gave the wrong advice later

Component: operating and upgrading
Status: fixed
Tests: `a_state_at_which_the_vote_has_not_halted_quay_converts_nothing`

An independent test of [TO2](TO2-a-stall-passes-for-the-halt.md)'s fix ran the command during a stall, and again after the real upgrade. It was told to start the old release.

**Cause.** A fetched state is saved before it is judged, and is used again once the peers have gone on.

**Fix.** A refused one is deleted. The test came with the fix.
