# PF11: With the veto on, a newly founded bridge never gets healthy

Component: operator
Status: fixed
Tests: `a_mirror_copies_a_bridge_that_has_numbered_nothing_yet`

## How it showed

The first check of the promises found it.
In an independent check, every operator and watcher of such a bridge reported that Quay had no bridge, until somebody opened a deposit address.

## Cause

Its genesis has no row of counters, since it has no lot or stake tree, and the mirror's copier read that as no bridge.

## Fix

A missing row counts as zeros, as it does in Quay's own rules.

## Cost

None.

## Review

An independent review read the fix, and found no fault. A Quay with no bridge is still told by its missing roster.
