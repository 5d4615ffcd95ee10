# PF10: A node whose checkpoint file is missing exits at every start

Component: storage and syncing
Status: fixed
Tests: `a_replica_whose_checkpoint_is_missing_starts_and_fetches_what_it_lost`

## How it showed

The first check of the promises found it.
An independent check deleted that file on nodes that no longer had block 1. Each said that its files don't fit together.

## Cause

A replica repaired itself only if a file was marked as damaged, and the new, empty checkpoint wasn't.

## Fix

With no checkpoint, blocks that begin after block 1 can't be replayed, so they are dropped. The handovers stay, and the node fetches a state.

## Cost

None.

## Review

An independent review read the fix. A whole log that begins at block 1 is still replayed, and any other was of no use without its checkpoint. It found nothing.
