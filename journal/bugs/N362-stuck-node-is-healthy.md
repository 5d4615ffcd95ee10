# N362: A member whose Keelchain node is stuck shows no alarm

Component: operating and upgrading
Status: fixed
Tests: `a_stuck_keelchain_node_is_named_by_its_own_member_and_by_no_other`, `every_role_shows_a_deep_reorg_even_after_a_restart`

## How it showed

In an independent stress test two stuck sequencers showed 200, while the sound operators raised an alarm. After a deep reorg relays showed 200, and restarted operators only `quay_behind`.

## Cause

A node was compared only with Quay's buried block, which stops with the sequencers. A deep reorg was seen only by a view that held that block.

## Fix

[Every role compares its node with the sequencers'](../failing-duties.md#a-stuck-keelchain-node), and shows Quay's own record of a deep reorg.
