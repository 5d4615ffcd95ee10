# N2200: A lost checkpoint cost a node its old blocks too

Component: storage and syncing
Status: fixed
Tests: `old_blocks_outlast_a_lost_checkpoint`

An independent review read it, and the test then showed it. A replica that lost its checkpoint went back to the genesis, and deleted up to 16 GiB of sound blocks, which an absent operator may need.

**Cause.** Bundles above the head were deleted, so that an owner who moves the log and the checkpoint away also leaves a fork's blocks behind. Damage lowers the head too.

**Fix.** They go only if both files are new. The test was seen to fail first. Damage that takes both files whole still looks like the owner's act.
