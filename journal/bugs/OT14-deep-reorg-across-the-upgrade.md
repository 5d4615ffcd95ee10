# OT14: A deep reorg across the upgrade from rules 2 stopped the bridge for good

Component: rules
Status: fixed
Tests: `a_reorg_past_the_upgrade_from_rules_2_waits_for_what_the_orphaned_blocks_settled`

An independent test made a reorg of 10, three blocks after the upgrade. No transaction moved, and the bridge never resumed.

**Cause.** Rules 2 kept no record of buried blocks, so Quay found no common ancestor.

**Fix.** A quorum [extends the record backwards](../resuming-after-a-reorg.md#blocks-from-before-the-record), from the orphaned blocks. It costs one request a sequencer for each such block. A reorg that really is too deep is now logged as such.
The test came with the fix, and asserts the old verdict before the votes.

The first case was rerun on real processes, and passed.
