# OT8: After a deep reorg, nobody could get a deposit address

Component: operator
Status: fixed
Tests: `a_buried_announcement_is_looked_for_again_only_after_a_deep_reorg`

## How it showed

An independent test of the operators' tools rotated a key, and let a reorg take the new roster's buried announcement. Wallets waited for it until an operator happened to restart.

## Cause

Each operator remembered for good which announcements were buried.

## Fix

It remembers the buried block that they lie under, and forgets them once Quay's `settled` no longer has that block. It costs one more look at Keelchain after a deep reorg, or after 72 blocks in one step.

Clearing them on Quay's row `deep_reorg` would have been shorter. But the task looks only twice a second, and a reorg that took nothing settled can be over by then.

The first case was later rerun on a release build of da0c9fd5, and passed.
The test was written after the fix, and not run without it.
