# TR6: N2204's second refusal was unchanged

Component: founding and recovery
Status: fixed
Tests: `a_young_sequencer_that_has_saved_no_block_says_so`

An independent test reran [N2204](N2204-two-misleading-refusals.md)'s second case, which we had called fixed without running it.

**Cause.** The new message was kept from folders of an earlier release, and a replica that never saved a block passes for one.

**Fix.** It goes by the genesis. A bridge that this release founded has no earlier release's folders. The test came with the fix.
