# Q7: A flipped bit in the newest handover wedges a follower, which then refuses to start

Component: storage and syncing
Status: fixed
Tests: `a_follower_fetches_a_handover_that_damage_took`

## How it showed

An independent review damaged that row of a stopped follower's log. The follower took no more blocks, and its next start failed.

## Cause

The store dropped the damaged row, and the blocks after it were replayed all the same. So the head was in an epoch that the replica didn't know, and no later block could be checked.

## Fix

A head that is beyond the known handovers counts as damage. The replica goes back to its checkpoint or the genesis, and fetches the rest, as for a damaged block.

## Cost

None.

## Review

An independent review read the fix. Handovers are saved before their blocks and before a snapshot, so no crash leaves whole files that the new check refuses. It found nothing.
